# A master that restarted without a quorum accepted a revoked certificate

**Found by.** An independent model tester, with `restarted_master_accepts_revoked_certificate`.

**Symptom.** The revocation was the catalog's last change. After a restart, with the other masters down, a master served its pages to the revoked admin, and ran that
admin's `master recover`.

**Cause.** A log stores its commit index only with later entries, so the restarted master did not apply its last one.

**Fix.** Each master takes a checkpoint of the catalog when it applies a revocation, of a certificate or a grant.

**Wrong guess.** That a second, idempotent entry would store the commit. A follower logs an entry with its own commit index, from before the request that carries it, so only the leader
kept the revocation.

**Test.** `RevocationTest.*`. **Cost.** One checkpoint of the catalog for each revocation.

**Limit.** A master that is down during the revocation, or crashes before that checkpoint, learns of it from the next leader, as a tablet server does.
