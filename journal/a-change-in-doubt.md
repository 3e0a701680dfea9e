# A change in doubt

## The problem

[A witness signs a change's `Publish`](witnesses.md), and nothing may take that back. If the witness and the driver fail together, the `Publish` may be sealed on a disk that nobody can reach. The stories in
`crates/sim/src/stories/doubts.rs` strike both at each moment of a landing, and showed three faults:

- An edit of the same lines landed through another group, and was displaced when the witness came back.
- A driver that woke asked the second witness, which signed with no trial, however late, as the first was down. So a change landed after its condition had failed.
- A leaf could drive. With it and one seat down every group had its majority, and the attempt was stuck all the same.

One more was found by reading. A witness that did try again
looked only for displaced lines and the condition, and not for a taken path or for new lines in a file that the change deletes.

## What cannot be had

Take two runs. In one the witness has sealed the `Publish` and nobody has it. In the other the driver had it too, which saves it, and has told its client "landed". With both down, the rest of the cluster sees the same.
So it must never void the attempt, and must treat the change as one that may have landed.

Even with the driver back, the witness's pack is saved whenever that returns. Only a vote to close its stream could stop that, which would put Paxos into the store, and would not help while both are down.

## The choice

The rule is in [in doubt](../docs/reduction.md#in-doubt).

| Step | What it ends |
|---|---|
| Only a seat drives, with the other two as witnesses | A stuck attempt while each group has kept its majority |
| An edit that meets an attempt in doubt is held | The displacement, from about 1.5 s after the fault. Before that it is the manual's race of two landings within two seconds. |
| The witness that is left lands the change by a new attempt | The wait of its rivals, once the group has a majority. Two attempts at one change list the same edits, so the old one may then end either way. The held edits keep the new one from being stale. |
| No witness signs on a trial that is over a second old, not counting the wait for one that has failed | A `Publish` that is signed after its condition has failed |
| `latest` is incomplete while a change with a condition is in doubt | An answer that contradicts the order below |

The first witness still tests a fresh condition again. Leaving that out saves a round trip, and the time in which an edit goes unseen is about as long. But `if-unchanged-sees-a-last-moment-edit.py` failed, so it stayed.
The second does not, or one crash beside one edit would leave the attempt in doubt. At first the driver gave the first witness up to 5 s for that test. One freeze then made the trial too old for the second,
and left the attempt in doubt with a majority up. It now has 600 ms and two round trips, and that wait does not count as age if it does not answer the second either. To discount the wait always failed the story of a short cut.
So after one fault a change can land over an edit that came during that wait, as a rule within its last second.

### A late change with a condition is in order

Its `Publish` was signed within about two seconds of a trial at which the condition held. Put the change at that moment.

- **Its author** has had no answer but "not confirmed", since "not saved" is given only once every attempt has ended.
- **Later edits** of other lines have the same result in either order, and those that meet it are held, as they would be after it. Later changes that read or meet it wait for it.
- **The log** agrees, since a pack has the time at which it was sealed. The story checks that.
- **Reads** that have a later edit and lack the change say that they are incomplete: first because its group is unheard, and then because it is in doubt.

What is left is the time until a node has noticed, and the race that [formats](../docs/formats.md) states for any change with a condition: an edit that lands during its last round trip.
Version 0.3 stated the same race, for all the time since the claim was saved. It cannot be closed while an edit of one file never waits for a claim: that edit is acknowledged by its own group,
which cannot have heard of a `Publish` that is signed elsewhere at that moment. To hold every edit of what a pending change has read would make each `--if-unchanged` a lock on the whole tree.
Both writers get answers that fit the order "change, then edit". Only a reader in between, or the log, can show the other order.

### Tags and exports

They asked only that every group answer, and went on with a warning while a change was in doubt. So with the driver back and the witness down, a tag had the later edit and lacked the change for good.
The story `no_tag_or_export_is_made_without_a_change_that_stands_before_it` shows that. The call behind them all, `everything`, now waits for every pending attempt with a condition, and fails after 5 s.
It does not rely on the node having noticed a doubt, since it is rare enough to wait for a healthy change too. What only needs to know whether an operation is saved, such as stopping a person's agents,
uses `acknowledged`, and goes on. A running mirror to Git fixes no cut: it adds the late change as a commit of its own, like any late operation.

## Options

| Option | Why not |
|---|---|
| Void a late `Publish`, as 0.3 did | It takes back what may have been called landed, and what is built on that. |
| The second witness publishes whatever the age of the trial, as before | It ends the attempt at the price of a wrong answer, though the first has seldom signed. |
| The driver saves its intent before it asks | One more operation for each change. The survivors could then end an attempt that was never put to a witness, but a driver that wakes knows that by itself, and one that has restarted leaves its group unable to look anyway. |
| Refuse, and not hold, an edit that meets the attempt | Its agent would stand still until the group is back. |
| Hold edits for every pending attempt while any group is unheard | [Tried in 0.3](bugs/stalled-publish-gives-way.md). It made a lock of each claim that was only failing its look. |
| `latest` waits for every pending change with a condition | It would close the last round trip too, but one wide rename would stall every command. |

## What is left

- If the new attempt fails, the old one stays pending until its witness is back or replaced. That takes two faults at once, and a condition that fails or an edit that lands in the first second.
- A driver that has restarted cannot help while the witness is down, as its group can then give no look. No change to several files lands until that node is back or replaced, as after any two such faults.
- A node that has never heard of the attempt holds nothing for it. That takes a third fault, as the attempt was saved on a majority before its `Publish`.
- While any attempt is in doubt, nodes check every edit, also one that its client has just checked. More of a hot file's edits are then held. Not measured.

## What the simulator found afterwards

| Seed, in that build | What it was |
|---|---|
| 520010193 | An attempt was pending at the end. Six drivers of one stale change took turns to linger. They now linger together. Two more seeds had the same message, and were not traced. |
| 520005315 | No fault of the product. A delete of format 1 had seen the edit that replaced a landed line. An edit from beyond a cut displaced that, so the line was back in the deleted file, and named in its conflict. |
| 520525983 | The same, traced. The landed edit was still applied, and the tree did not change. The check took its fate, which is open in a `deleted_and_edited` conflict, for a displacement. It now goes on watching such an edit, if the same delete of an older format stood before. |
| 520516155 | A wrong answer: [a kept move evicted a file](bugs/a-decision-evicts-no-file.md) that stood where it needed a directory. |
| 520510219 | A writer got `corrupt` from a damaged view, in a cluster of two regions. The wait for a second region read the view without reporting damage, and now reports it. That is by reading, as the seed does not show it in later builds. |
