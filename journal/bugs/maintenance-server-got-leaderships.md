# A server in maintenance mode was handed leaderships

Found by a model that tested the catalog and wrote none of the code, with `maintenance_server_gets_leaderships`.

**Symptom.** While another server was drained, stopped or killed, it led about 20 of 240 tablets for up to a second.

**Cause.** Only the masters knew the mode. Handovers and elections followed the order of the configuration.

**Fix.** A heartbeat's response tells a server that it is in maintenance mode or draining, and its frames tell its peers.
It then ranks last in elections, and gets a handover only if no other voter can take it. It still wins if it has the only
complete log.

**Test.** `MaintenanceTest.LeadershipsOfADepartingServerGoToTheOtherVoters`. **Cost.** A handover can wait for a voter that
is catching up. A field and a flag, which 0.3.0 ignores.

**First attempt.** Ranking last was not enough after a kill. The other voter's pre-vote often arrived before this server had
noticed the loss, and a replica prompted only the voters before it in the configuration. One that is out of service prompts all.
