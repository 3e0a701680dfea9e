# The order of the log

## The problem

The log went by authors' stamps, and `--at OP` was that operation's pack with what it rests on. A pack need rest only on what is a second older.
So with three regions, 30 of 47 steps along a log lost a line, 10 of 20 trees lacked work that had landed 0.4 s earlier, and a bisection blamed the wrong change 110 times in 180.

## Options

| Option | Why not |
|---|---|
| Keep the order of stamps, and let `--at` take all that is listed before | An operation that is saved late brings all that its pack rests on, so a bisection still blames the wrong one. Reasoned. |
| Order by the height of a pack | It needs no new field, but is a second away from real time, and a search by date would have to scan everything. Reasoned. |
| Give a pack the greatest stamp in it or below it | One commit dated 2100 would set the time of every later pack. It is kept, with a bound, for packs of earlier releases. |
| Sort changes into place in the client | It must look ahead for as long as a claim can take, which at the peak is thousands of entries for a page of twenty. Reasoned. |

## The choice

A pack records its node's time. A view raises that to the time of what the pack rests on, and keys the log's index by time, height and position. `--at OP` is a binary search in each stream.

A change enters the tree at its `Publish`, some round trips after its claim, and single edits land in between. So its rows are written again there, and a row names the packs that supersede it.
That costs two more writes of each row of a change, and one record.

Searches by date still go by stamps, or `--since 2020` would list all of an import. An operation whose stamp is over 10 s from its pack's time is filed under terms of its own, which such a search scans from the top.
Others are found by their time, as before.

`--at TIME` took the imported commit with the newest date by then. If that was on a branch, it rested on all that the base had at the merge: in `pallets/click`, 4 of 11 dates brought 21 to 93 later commits. Such a commit is now left out.

A pack that comes late, as after a partition, can change what `--at OP` means. No rule avoids that, so a bisection should note the tokens that it tests.
