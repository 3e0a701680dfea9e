# An agent cannot take a colleague's name

Area: Keys

Found by a tester of guards. An agent that may grant made a key with the name of another agent of its sponsor. Blame could not tell the two apart.

**Cause.** Only people's names were guarded.

**Fix.** The view records who has given each name among a sponsor's agents. An agent may give a name only if it is new, is its own, or was given before by an
agent of its own name. So a lead can go on reusing its workers' names, also with a new key.

**Test.** [`agent-cannot-take-a-colleagues-name.py`](../../checks/bugs/tests/keys/agent-cannot-take-a-colleagues-name.py).

**Cost.** Two leads of one sponsor can no longer begin to give their workers the same name. One more row for each name.
