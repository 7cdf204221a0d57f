# One location held three of five witnesses

Reproductions: `zone_outage_stops_writes`, `second_rack_outage_stops_writes`. **Found by** a model that tested consensus
and wrote none of the code.

**How it showed.** The loss of one of three locations stopped all tables: with five tablet servers, or within 10 minutes
of another location's outage.

**Cause.** The selection balanced locations but bounded none, and took a master, which had no location, as the fifth
witness. Five witnesses of the server's role were then kept for 10 minutes.

**Fix.** Another location gets at most two witnesses, unless fewer than three would remain. A fifth of the other role is
taken only if both roles have locations or neither has, and masters accept `--location`. A short list is probed every
second, and a full one every 10 s while a candidate is silent. That also spreads the witnesses of a server that joined
while a machine was down.

**Tests.** `WitnessSelectionTest.TakesNoThirdWitnessInAnotherLocationUnlessItHasOnlyTwo` and
`TakesAMasterAsTheFifthWitnessOnlyIfItsLocationIsKnown`.

**Cost.** Such servers have four witnesses, of which three must confirm a boot.

**What remains.** With locations of 1, 1 and n tablet servers, and masters without a location, the fourth witness can
still be the third in the large one. The manual asks for locations of about the same size.

**Review.** A model that tested the change and wrote none of it found `uneven_locations_stop_writes`. With four tablet servers
in one location and one in another, the latter took two tablet servers and three masters, so the loss of the masters and one
tablet server stopped its tablets. The limit gained nothing there, since each quorum includes one of such a pair. A server now
takes three witnesses of its role before the limit applies, and so only one of the other role.
`WitnessSelectionTest.KeepsAQuorumWithoutTheMastersAndOneServerOfTheOnlyOtherLocation` shows it.
