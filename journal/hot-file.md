# Keeping the hot file from taking the cluster

## The problem

The first run at the peak, on 24 four-core machines, landed ordinary edits with a p99 of 157 ms and the hot file's with 12.8 s.
The hot file's node was at 300% of a core while the others were at 140%. Every later failure had the same shape: the cost of serving
a conflict grew with the number of conflicts, so a slow second made more of them, and the run never came back.

## What was tried, in order

| Change | Why | Result |
|---|---|---|
| Reduce a past cut outside the file's lock | Each list of conflicts replayed the file from its checkpoint with every reader waiting | Hot p99 still 24 s. The profile moved to the sides of conflicts, and to look-ups of spilled records |
| Readers share the state and a writer copies it; keep 8,192 edits in memory, not 512; authors ask only for conflicts that they lost | Reads of one file ran one at a time, and 512 edits were 150 ms of history | 30,000 a second held for 45 s, with 520 conflicts open at most |
| None: the same for 150 s, with a crash and a pause | | Collapsed to 9,000 a second after the pause, with 2,600 conflicts open |
| Cache spilled records; make only the sides that a decision needs; an author looks at three held edits at a time | 54% of the node was look-ups of the same few records | 1,800 hot edits a second: from 1,431 conflicts and growing, to level at about 1,400 and gone 6 s after the load |
| Slow reads of conflicts queue by file, two at a time | The hot node's other files and its writes starved | Held for 200 s at the peak, then conflicts climbed to 36,000 by 490 s |
| Pollers take each file as it is (`Contested`) | A list at one exact cut reduced again every file that had changed since: 27% of *every* node, growing with history | 60,000 a second held for 5 minutes, where it had collapsed at 200 s. The peak still collapsed at 350 s, from checkouts ([the full run](full-run.md)) |
| An author with a backlog withdraws it all in one decision | After one region lagged for seconds, authors closed one edit a round and applied half of them again, which made conflicts faster than it closed them: 29,000 open within 200 s | The peak came through a 12 s backlog with 3,000 conflicts open at most |
| Two states take turns, in place of a copy whenever a reader has one; checkpoints work on a copy | Copying and dropping states was 6.5% of the node. By the profile, a checkpoint held the file for about 60 ms of every 1.2 s. | Not timed apart from the next |
| The hot file's node gets few other files (`rebalance --hot`) | It ran at 220 to 250% of a core where its neighbours ran at 150%, so it was the first to fall behind whenever a host was slow | At most 708 conflicts open in the first 75 s, against 1,600, and the hot file's p99 equal to the others' |

## Wrong guesses

- We took copying the state for the cost in the collapse. It was 2% of the profile.
- We thought that an exact list of conflicts was cheap, because few files have one. But a file that is calm now and was calm
  before still has to be reduced to prove that it was calm in between.
- A run of 45 s said nothing about one of 8 minutes. Chains since the last checkpoint take minutes to reach their steady length.

## What is still true

Whether conflicts drain depends on clients that behave like this one; no node enforces it. One node reduces a file for its whole region, and an admin must name the
file for that node to be spared. What happens past capacity is in [overload](overload.md).
