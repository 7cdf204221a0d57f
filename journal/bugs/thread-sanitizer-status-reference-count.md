# ThreadSanitizer reported a race on a shared `absl::Status`

Found by `make test-threads`, once, when a scan met a corrupt extent.

**Symptom.** A scan's thread freed a status whose message the event loop had logged before.

**Cause.** Each thread has its own copy, and the copies share a reference-counted message. The count is decremented atomically in
`Status::UnrefNonInlined`, inside Debian's uninstrumented Abseil, so the sanitizer does not see that ordering. There is no race.

**Fix.** A suppression for that function alone.

**The suppression was incomplete.** `PublicApiTest` later reported the same race under load, with `Status::Unref` directly below `operator delete`.
The disassembly of `UnrefNonInlined` has a locked decrement and three deletes, of which the last is a `jmp`, so its frame is missing from that
stack. The suppression now names `Status::Unref`, which matches both functions.
