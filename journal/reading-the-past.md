# Reading a busy file as it was a moment ago

## The problem

The first long run of `ogv bench --shape fleet` collapsed. Offered 3,000 operations a second, three local nodes landed 1,200, and half of
their time went on lists of conflicts. With that mended, the hot file collapsed by itself, with 64% of the time in reads at past cuts.

Both had one shape. A list, the sides of a conflict and a decision are each read at a cut, and the cost grew with that cut's age. A node
that fell a little behind had older cuts, so it fell further behind. No test of one read at a time shows this: each was exact and quick.

All figures are from a shared machine on which an ordinary operation cost two to three times what it does on a quiet one. Compare them only with each other.

## Lists

A list took the index for most files, and reduced every file that had been contested or claimed since its cut.

| Step | Result at 3,000 a second |
|---|---|
| As it was | 1,214 landed; 50% of the time in lists |
| Cheap copies of tracks, and recent versions (below) | No better. The wrong guess was that copying was the cost: it was the number of files. |
| Take only the index, and check each conflict that it names at the cut | Still 46%. Under overload hundreds of claims are pending, and each page reduced all their files. |
| Treat pending claims as entries too, whose ids follow from their ages | Lists left the profile, in a run at 1,500 a second. The machine could not carry 3,000. |

The price is that a list may leave out a conflict that closed after its cut. Nobody can decide such a conflict anyway. A client that reads exactly at a token still gets the exact list.

## Tracks

A read at a past cut copied the track, and took back every patch since. Past some hundreds of patches it replayed the file from a checkpoint.

| Option | Outcome |
|---|---|
| Read only the lines around the conflict | Not built. "A line is there once" needs every line of the file, and a report offers the file to merge from. |
| Read the present, if the conflict is unchanged | Not built. A side's line numbers and the file's text would belong to another cut than the handle that a merge is judged by. |
| A persistent map from a library | Not tried. Those that we found give the smallest map a node of 16 entries or more, and nearly all tracks are tiny. |
| **A sorted list of shared chunks, and a version of the track every 32 patches** | Chosen. A copy shares all but a pointer for each 64 entries, and a rewind starts from the next version. |
| **For a crowded file, every version of the last 4 s, with its image** | Chosen. A decision's cut is nearly always that of a read, so nothing is rewound, and the file goes out as a difference. |

From Python, with 300 agents offering 1,000 edits a second beside 1,000 open conflicts:

| | Landed a second | Server time for an edit, against an ordinary one |
|---|---|---|
| Versions every 32 patches | 641 | 6.2 times |
| And the recent ones with their images | 954 | 2.4 times |

## What else was in the way

- A held edit's read-back read its file again at a past cut, in the same queue as all who were deciding there. Landings took 28 s at p99. It now reads the present,
  in a queue of its own.
- A rewind gave up if the cut had the second copy of an operation and not the first. That looked rare. But one operation in a hundred is sent to two regions,
  so on the hot file it is true of many cuts from another region, and each of those replayed the file. That was 19% of the time. The operation now stays, with the other copy's receipt.
- Rewound tracks were first kept in a cache by weight. Each was weighed by what it did not share when it was made, but it shares less as the file moves on. They now expire with the other versions.
- A notice is a difference between two looks at a file. An edit that was held and settled between two had none, so an author who had read it as held could wait for ever.

## What is left

A decision still reads the whole file, and an arbiter still lists every conflict of the hot file to decide eight. Together they are over half of that file's cost in `fleet`.
