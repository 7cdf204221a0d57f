# A master of 0.5.0 acknowledged a change of `auto_split`, and ignored it

**Found by** an independent model tester.

**Symptom.** During an upgrade, `alter(auto_split=False)` succeeded, and the table split after the finalization.

**Cause.** The field is unknown to 0.5.0, which still preserves the table's setting. The client did not check the result.

**Fix.** Below feature level 5, the client first fetches the table, and refuses a change of the setting if that leader reports no
feature level. It also checks the result, because the leader may change in between.

**Not refused.** A creation under such a leader has `auto_split` off. The setting is the default, and clients must be able to create
tables throughout an upgrade. The returned description is right, the client logs a warning, and an alteration can turn it on later.

**Cost.** One more request for such an alteration below level 5.

**Test.** `EarlierMasterTest.*`.
