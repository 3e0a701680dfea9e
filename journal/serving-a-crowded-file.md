# Serving a crowded file

## The problem

`fleet` with `--hot-agents 300 --hot-rate 1000` collapsed a cluster below its rate. About 40% of the edits are held, a thousand conflicts stay open, and arbiters list all of them a hundred times a second.

A profile at 700 edits a second showed that reducing the file was not the cost. Reading it was:

| Part | Share of the nodes' time | Why |
|---|---|---|
| Lists | 16.5% | Each spelt out every conflict anew, at 12 µs each. A list of one's own sought the rivals of all of them. |
| Rewinding, and whole views of what was rewound | About 9% | Sides are read at the cut where the conflict was shown. Each kept version had a copy of the image, so by their weights only about 0.3 s of them fitted. |
| Sides | About 9% | Over half were for read-backs, which used only their own. |

All figures are from one busy machine, on 8 cores that the generator shared, and from one run each. Times for a call vary by 30% there.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| An open conflict keeps its encoded outline and its authors, and a live list takes the file as it is | A page of a list | 6.6 ms | 1.6 ms |
| | A list of one's own | 7.2 ms | 2.2 ms |
| Outlines that tell of other held edits are kept too, records are found without a search, and others' conflicts are passed over in one walk | A page of a list | 1.9 ms | 1.0 ms |
| | A list of one's own | 2.7 ms | 1.1 ms |
| Earlier versions keep only pieces of the image's tail | Reading sides at a recent cut | 1.4 ms | 0.7 to 1.1 ms |
| Decisions are noted while they are reduced, and not read from the log again | Share of `peak` | 0.8% | Under 0.1% |
| A read-back has no sides of rivals, and records are found without a search | Share of the hot load that is sides | 8.8% | 4.5% |

The last row also has the gain of dropping a read-back's second read, which came at the same time.
In the client, three sets had every line of the file for each decision. They now have only the writers in question, or a bit for a line. That was not timed by itself.

**What keeps an outline true.** It is stored with the open conflict, inside the track. Copies of a track share it as they share the conflict, so earlier versions and rewound ones need no care of their own.
Whatever could change it empties it: a change to the conflict, an edit that comes or goes in the way of a waiting one, and the opening, closing or settling of an edit that a waiting one names.
Two kinds are never kept: a change's, and one that is built on a settled edit, as that looks arbitrarily far down. A test compares kept and fresh outlines after every patch of random histories, in old and rewound copies too.
Taking those rules out one by one showed that it missed the ones about chains, so a second test tangles chains and decisions.

**A live list has no one cut.** By the time a list reaches a busy file, that has moved on. So each conflict may come with a later token, which is what a decision on it then covers. A held change is still told at the page's cut, as all its files must agree.
Exact lists and single pages are as they were.

**Memory for a slow read** was leased by all that the file had ever logged. A hot file's reads would so have come to go one at a time. One whose track is in memory now leases by that. This was found by reading, and not seen in a run.

## What was not done

| Option | Why not |
|---|---|
| Keep outlines in the index | It learns only when an edit begins or ceases to wait. A new rival changes an outline without that, and the index has no past. |
| Show and decide a conflict by its own lines | A report promises the whole file's text, and a decision judges a moved line by whether the whole file has it once. A window would change what some decisions do. Whole reads are still most of the client's cost here. |
| Read sides at the present cut | Python fetches them lazily, and promises them as they were listed. With versions that are cheap to keep, only a token from another region needs a rewind. |
| Keep sides too | Their places move with every edit above them, and most are read once. |
| Give every patch to a track that is in memory | Catching a track up from the log is 0.9% of `peak`. Most of that would be spent all the same, and also on tracks that are never needed again. |

## Wrong guesses

- We took copying the track for each version to be costly. It was under 1%. The copy of the image was no slower, but its weight pushed the versions out.
- We took `peak`'s contested work for held edits. Counting why images refuse patches showed that about nine in ten belong to changes to several files. A held one takes every file's track three times in each region, contested or not:
  for its void, for the decision's claim and for its publish. All contested work is now 8% of `peak`.

## What is left

No part of a crowded file's cost is now over 7%. From Python, a hot edit costs the nodes 1.8 times an ordinary one at 500 a second, so most of the rest is the cost of any call and any edit.
The client needs about 7 µs for each conflict that it lists, and several milliseconds to decide in a file of 30,000 lines.

The full 1,000 edits a second has not been seen to hold. Both runs at that rate shared their cores with compilers, and landed a half to two thirds. In the second, which fell 12 s behind, reading a conflict's sides
averaged 5 ms, probably because its tokens were older than the versions that are kept. So late deciders may still deepen an overload.
