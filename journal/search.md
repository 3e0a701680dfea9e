# Searching without an index to keep

**Problem.** Renaming one function in pallets/click took an agent 150 MCP calls and 1.3 MB of context, since it could only list and read. A search
must find a rare word in 1.5 million files (9 GB) in under a second. It must do so at any cut, while 30,000 edits a second land, and take nothing from them.

## The options

| Option | A rare word | What landing pays | Why not |
|---|---|---|---|
| Read every file | 1.2 s for 150,000 files on four threads, measured. Ripgrep takes 0.24 s on eight. | Nothing | Ten times the files would take too long |
| Lists of files by trigram, in the table | Milliseconds | Some tens of rows for each edit, and their compaction (an estimate) | It would about double an operation's disk, whether or not anyone searches |
| A filter of all the text that a file has ever had | Like the next | Under 1 µs an edit (an estimate) | It holds for every cut, which is attractive. But making it means reading all history, and a busy file's fills up. |
| **A filter of each file as it is, made on demand** | 37 to 56 ms for 150,000 files, as first built | Nothing until someone searches | Chosen |

Only the first and the last were built.

## Sieves

A sieve is a Bloom filter with one bit for each run of three letters and each run of four within a word, folded to lower case. Leaving out the runs that
cross punctuation makes it smaller, and people search for words. Runs of three let a short word be looked for. Runs of four rule out much more, since
a file of 6 KB has a good part of all the likely runs of three. On the benchmark's files a sieve takes 565 bytes, with its place in the map.

A sieve is trusted only if its file has had no link since it was made, and that link is inside the cut. Any other file is read. So a stale or missing sieve costs
time and never a match, and a past cut needs no second mechanism.

Keeping sieves current from the patches themselves looked simplest, and is wrong. Old text comes back with no new text in any patch: by an undo, when an edit is
displaced, or when a claim is published. An image's steps do carry all such lines. So a sieve remembers the version of the image that it was made from, and asks for the steps since,
as any reader does. When the image has folded its tail, or the sieve is 56% full, it is made anew. That runs every two seconds, and only for half an hour after a search.

Ignoring case has a trap. The Kelvin sign and the long s match `k` and `s`. A file with either gets a sieve that passes everything.

## Order, pages and bounds

Results come by path, so a cursor is a path and a line, and means the same on every node. With few candidates, a node sweeps its sieves and looks up only their paths.
With many, or within a small directory, it walks the paths and stops when the page is full. Each node says how far it came, and the merged page ends at the
least of those places. The same field bounds time: after 0.75 s a node answers with what it has. No search has state on a node, or outlives its client by more than that.

## What went wrong

- **Ripgrep's own `grep-regex` and `grep-searcher` came first.** They build a whole automaton for any pattern of under 1,000 states, and that cannot be stopped. For `[01]*1[01]{900}x`
  it took over 20 s in a debug build. The node now calls the engine beneath them, `regex-automata`, with that step off, and keeps matches within a line by itself.
- **A clock check between files is no bound.** One line cannot be left halfway, and its cost is its length times the pattern's width. A line whose product is too large is refused, and
  the answer names its file.
- **The first measurement of a "rare" word used `return`.** It showed that printing 1.9 million lines takes 14.6 s, against ripgrep's 1.9 s. Each file with a match is read twice, the
  second time for its authors. That is still so.
- **Looking each sieve up in a hash map** was 57% of a warm search. They are now in sorted lists, which a sweep reads in order.

## Results

`benches/search.py` put 16 searches to click, express, Cargo and rust-analyzer. All 374,000 printed lines were the same as ripgrep's.

With `peak` at 2,000 edits a second on three local nodes, keeping sieves current took 2.4 to 3% of the nodes' CPU, by `perf`. Twelve clients that ran a costly pattern
stopped no landing, but doubled its p99, from 44 to 88 ms. All three nodes and the load shared eight cores, and each node took half of those for its own.

Renaming `echo` in click, in 73 files, takes two MCP calls, whose answers have 3 KB. Plain replacement was not enough for that, since it also changes `secho`, so an edit can now ask for whole words.
