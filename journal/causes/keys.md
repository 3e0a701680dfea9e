# Causes of bugs: keys

These are the bugs of [grants, limits and revocation](../../docs/commands.md#keys-with-limits).

## A key was known by its grant

Renewing or widening a key gives it a second grant. Indexes, outboxes and running clients all went by the first, so the key seemed to be someone else.

- [A renewed key keeps its conflicts](../bugs/renewed-key-keeps-its-conflicts.md)
- [A renewed key sends its unconfirmed commands](../bugs/renewed-key-sends-its-unconfirmed-undo.md)
- [A running client sees its renewal](../bugs/running-client-sees-its-renewal.md)
- [Keeping a last land keeps those before a renewal](../bugs/keeping-a-last-land-keeps-those-before-a-renewal.md)
- [A renewed agent stops with its sponsor](../bugs/renewed-agent-stops-with-its-sponsor.md)
- [A widened key publishes its unconfirmed land](../bugs/widened-key-publishes-its-unconfirmed-land.md)

## One node's refusal was taken for the cluster's

A silent node may hold a copy of the same write. So work that was refused turned up later, or was signed again and landed twice. [A refusal is now final](../../docs/requests.md#a-refusal-is-final), or is not given.

- [A change applies once across a renewal](../bugs/change-applies-once-across-a-renewal.md)
- [A land applies once across a renewal in a cut](../bugs/land-applies-once-across-a-renewal-in-a-cut.md)
- [A refused write does not land after a renewal](../bugs/refused-write-does-not-land-after-a-renewal.md)
- [A refused write does not land while a node is silent](../bugs/refused-write-does-not-land-while-a-node-is-silent.md)
- [A write is not refused for good while it can still land](../bugs/send-is-not-refused-before-a-renewal-in-a-cut.md)
- [An edit that a new rule had refused for good landed later](../bugs/edit-that-a-rule-refused-never-lands.md)

## A limit was checked at one place and time

Admission looked at an edit's own path on main. A move, a note, a decision or a branch could reach beyond it.

- [A limited key cannot drop a move into its paths](../bugs/limited-key-cannot-drop-a-move-in.md)
- [A limited key cannot evict a file above its path](../bugs/limited-key-cannot-evict-a-file-above.md)
- [A limited key cannot publish after a move out of its paths](../bugs/limited-key-cannot-publish-after-a-move-out.md)
- [A key keeps to its paths on a release line](../bugs/key-for-paths-keeps-to-them-on-a-release-line.md)
- [A key's note on a branch leads nowhere outside its paths](../bugs/key-for-paths-leads-no-note-out-of-them.md)
- [A key settles no edit outside its paths](../bugs/key-for-paths-settles-no-edit-outside-them.md)

## Clocks disagree

Expiry needs the time. A step of one clock, a restart or a whole wrong region changed which keys worked.

- [A clock's step does not change which keys work](../bugs/clock-step-does-not-change-expiry.md)
- [A step of a client's clock expires no key](../bugs/clients-clock-step-expires-no-key.md)
- [The wrong clocks of one region are noticed](../bugs/wrong-clocks-of-one-region-are-noticed.md)
- [A node that restarts beside a dead one keeps the cluster's time](../bugs/restart-beside-a-dead-node-keeps-the-clusters-time.md)
- [A node that starts first does not serve its wrong clock](../bugs/node-that-starts-first-does-not-serve-its-wrong-clock.md)

## A secret had another way in

The guard against landing keys was in some paths and not in others, and knew one encoding.

- [A key file that was saved another way landed](../bugs/a-key-file-saved-another-way.md)
- [A draft with a decision lands no key file](../bugs/draft-with-a-decision-lands-no-key-file.md)
- [A program lands no plain secret](../bugs/program-lands-no-plain-secret-that-no-rule-hides.md)
- [A branch's test cannot sign as its queue](../bugs/branchs-test-cannot-sign-as-its-queue.md)

## An incomplete read was acted on

In a partition, a node took what it knew of grants and names for all that there was.

- [Revoking a name in a partition leaves its newer key](../bugs/revoke-by-name-in-a-cut-is-no-success.md)
- [Revoking a sponsor's agents in a cut is no success](../bugs/revoke-sponsor-in-a-cut-is-no-success.md)
- [A cut-off node does not call a renewed key expired](../bugs/cut-off-node-does-not-call-a-renewed-key-expired.md)
- [One tag wins while a node is down](../bugs/one-tag-wins-while-a-node-is-down.md)

These cases are examples. The index has [all of this area](../bugs/README.md#keys).
