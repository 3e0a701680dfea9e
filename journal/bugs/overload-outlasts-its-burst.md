# An overload outlasted its burst

Area: The feed and the layout

**Found by** repeating [the burst](../admission-window.md) on a release build. As burst / after, against aims of 85 / 90, `fleet` gave 79 / 69 and 86 / 66 at a capacity of 1,114, and `peak` 93 / 82 at 1,448.

**Cause.** An overload leaves held changes, and no door stops the work that those set off.

- Fetches of old operations grew to 600 ms of each second, of 2,000, and stayed there. A keep traced all of a rival change once for each contested file, with a call for each ancestor.
- With that gone, outlines of wide held changes took up to 410 ms for watchers, and 530 ms by id.

**Fix.** A rival is traced once, and its ancestors are fetched together. Old packs, watchers' outlines, lists of conflicts and sweeps each share one rest while a node is pressed, and for 10 s after.

The runs below are of the `quick` profile, on a machine so busy that the same build's capacity ranged from 507 to 857. Each is one run.

| With | Capacity | `fleet` |
|---|---|---|
| Tracing once, and old packs giving way | 857 and 750, given; 507 | **78 / 67**; 87 / 99; 126 / **86** |
| One rest for all kinds, only while there is a window | 659, given | 199 / **38**. All that had waited was let loose at once. |
| One rest of half that length, which outlasts the window | 750, given | 114 / 119, but watchers and checkouts starved |
| A rest for each kind | 750, given; 507; 857 | **71 / 72**; 166 / 102; **82** / 104 |
| The same, doubled while new work is put off for a second. This was kept. | 507; 507; 857 | 119 / 102; 167 / 98; 87 / 118 |

With the last, `peak` gave 184 / 98 at 659, 125 / 98 at 857, and 98 / **40** at 1,114. **That failure is not explained, and no release build has been run.**

We first blamed a watcher's look for a merge behind every rival. That is narrowed too, but sampled stacks showed that the fetches were the decisions'.

**Test.** `checks/bugs/tests/decisions/keep-against-a-wide-rival-takes-few-calls.py`, which took 564 fetches before. Only their arithmetic tests the rests, in `node/src/scheduler/rest.rs`.

**Cost.** On a pressed node, notices, and decisions that need old operations, come later. Lists, logs and checkouts [were starved at first](small-lists-are-answered-in-an-overload.md).

**What is left.** A `regional` heal still slows landings. Three nodes on two cores ran `peak` at 600 a second, with one region cut off for 25 s. From 7 to 22 s after the heal, 210 to 384 landed a second, and then 708. The cause was not looked for.
