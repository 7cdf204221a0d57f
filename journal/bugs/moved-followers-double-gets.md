# After followers had moved, a client sent many gets twice

**Found by.** A model that used the status pages: a client with 50 gets a second showed as 60 to 74 for as long as it ran.

**Cause.** A get asks the cached followers for their terms. If one had moved, the confirmation failed, and the get was repeated with the leader's confirmation.
That succeeded, so nothing ever refreshed the cache.

**Fix.** A result that names other followers starts a lookup. Until that ends, which needs a master, the leader confirms that tablet's gets at once.

**Wrong guess.** A drain alone does not show it: after 30 s without a response from the drained server, the client stops asking it. The server must keep serving other tablets.

**Test.** `PointReadTest.MovedFollowersCostNoSecondRequest`, which had 283 requests for 200 gets.
