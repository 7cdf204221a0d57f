# A drain reported success while the server held replicas

Found by a model that tested the catalog and wrote none of the code, with `drain_succeeds_after_address_change`.

**Symptom.** The server restarted on another address, and `cluster drain` said that its disk could be removed.

**Cause.** The command summed the replicas of the servers at the old address, of which there were none.

**Fix.** `cluster drain` and `cluster maintenance enter` follow the server's ID.

**Test.** `test_drain_follows_a_server_to_its_new_address`. **Cost.** Two more status calls.
