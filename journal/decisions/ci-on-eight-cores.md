# CI on 8 cores

CI moved from 32 cores to 8, with the same limit of 90 minutes. That is 43,200 CPU seconds if no core is ever idle, and the checks took 49,000.

## Questions for one 32-core machine

1. Do the two sanitized targets, which no longer fit, pass on the code that lands?
2. Does a sweep of fresh simulator seeds pass? 15,000 seeds take 8 CPU hours.
3. Does a recorded history hold under overload, and with more data than memory?
