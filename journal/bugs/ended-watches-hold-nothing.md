# A watch that has ended holds nothing

Area: Watches and history

Found by a tester of overload. Watches with a short timeout filled their connection and their keys' shares, and the idle node refused those keys.

**Cause.** A node kept each poll for two minutes, whether or not anyone waited.

**Fix.** A client that abandons a poll sends its number in a ping, and the node ends it. So does the end of the connection. A released node takes that
for a plain ping.

**Test.** `checks/bugs/tests/watches/ended-watches-free-their-keys.py`.

**Cost.** One small message for each abandoned poll. One that a node has passed on to another still runs out there.
