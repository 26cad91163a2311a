# One slow storage node delays retention

**Lead.** In a model-run test on real processes, a `MaxAge` deleted nothing in 50 s while the clock of one storage node was wrong. This entry is from reading the code.

**Cause.** The bounds of the store's time span all servers that have replied recently, and `GetConfirmedTime` takes the lower bound. A server that is behind so delays retention and expiry by its offset, as a store that is behind does. One that is ahead delays nothing.

**Why it stays.** The alternative accepts the instance's clock once any server agrees with it. An instance cannot tell "one server is behind" from "my clock and one server are ahead".
The second takes only one wrong clock where an instance shares a machine with a storage node, and would delete values early. A late deletion loses nothing, and follows once the clock is corrected.
A vote among the replies fails too: one server may send most of them, such as the node of a hot object.

The manual now names a single server among the causes of a late deletion.
