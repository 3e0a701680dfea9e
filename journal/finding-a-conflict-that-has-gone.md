# Finding a conflict that has gone

After 20 minutes at 30,000 operations a second on 24 machines, with 54,000 conflicts open, the cluster began to fall behind. `Conflicts::list` was 20% of all nodes' samples.

## The wrong guess

One client lists every open conflict each 5 s, so that list was the suspect: its later pages would rewind each popular file to an ever older cut. Three things said otherwise.

- A live page takes a changed file as it is now. Yet 16.6 of the 20 points made files at a past cut, and half of those were images, of files that had never been contested.
- The step that outlines a page's conflicts, which is all that grows with their number, was 0.3%.
- A call's processor time is counted when it ends. In one short window two nodes had 7.9 and 3.9 cores of `peer_conflicts`, and the other 22 had 0.4 or less, at much the same rate of calls. So a few calls were enormous.

## The cause

This is from reading the code with those figures in hand. No single call was traced.

A second decider has only a conflict's id and a token. The id is a hash, and tells no file. If the conflict has been decided, the node with its file remembers having closed it.
But a view that is behind takes an edit and its decision in one batch, and never has that conflict at all. The client then asks exactly, and every node of the region looked at:

- each file that had been contested since the cut;
- each file that had *changed* since the cut, once more than 16,384 claims had ended, which takes seconds at that rate. A claim might have been pending on any of them.

So the cost was the repository's rate times the decider's delay, and delay made such searches both longer and more frequent. Each also held a turn that other searches by id need.

## Options

| Option | Outcome |
|---|---|
| A row for each conflict that there has ever been, with its file | Not built. It is a write for each held edit, and still lacks those that the view never had. |
| Put the shard in the id | Ids are in the digests |
| Remember when each file was contested | Chosen |

A view now keeps **spells**: each stretch of packs between two looks at a contested file, each conflict that it has closed, and each claim that has ended on one of its files. The last two have four bytes of the conflict's id.
A conflict that is open at a cut is open still, or has a spell with its id that ended later, or is in a file whose stretch spans the cut. Only those files are looked at, however old the cut is.

The counted test seeks one such conflict after 2 and after 40 rounds of other work. That took 4 and 80 reductions of a patch, and now takes the same after both.
The random test of searches by id holds the result equal to the plain rule, through restarts and moves of shards. It fails if the stretches or the claims are left out.

## What is left

- There are two lists of 524,288 spells, 25 MB when both are full. That should be some minutes of the full load. A cut from before those, a restart or a gain of shards is searched as before.
- A view that is seconds behind has long stretches, so more of them span a cut.
- An exact list of all conflicts, as `ogv conflicts` takes with their sides, still reads each busy file at one ageing cut.
