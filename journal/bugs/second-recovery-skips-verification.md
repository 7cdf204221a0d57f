# A second forced recovery skipped the verification of its survivor

**Finder.** A model that checked recorded histories and wrote none of the code.

**Symptom.** A tablet was recovered twice within an hour, and a survivor got damage in between. The second recovery chose it
over an intact replica and reported success. Every replica then had the damage.

**Cause.** A server remembers a verification for an hour, so that a repeated command need not wait again. The key was only the
tablet's ID, so the result also covered a later outage.

**Fix.** The key includes the term of the replica's last entry, which a recovery and any other election change.

**Rejected.** The last index, or the list of extents: writes and compactions change those, so a long verification might never count.

**Test.** `SecondRecoveryVerifiesTheSurvivorAgain`.

**Cost.** One verification per outage.
