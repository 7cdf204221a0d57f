# Masters that had moved formed no group

Found by a model that tested the catalog and wrote none of the code, with `masters_at_exchanged_addresses` and `moved_masters_probe_only_once`.

**Symptom.** Masters waited for each other at the former addresses, if they had exchanged those, or if the network failed during their start.

**Cause.** The addresses in `--masters` were probed once, and a stored address was kept whenever it was in that list.

**Fix.** They are probed every second. A master that answers at another address than the stored one gets that address, unless it also answers
at the stored one, as an alias does. The check for masters of another cluster is repeated too, but only until this master has been active.

**Tests.** `MovedMastersTest.*`. **Cost.** One call per second between each two masters.
