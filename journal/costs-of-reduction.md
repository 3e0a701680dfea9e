# The costs of reduction

These were measured at `3616131`. One core of an AMD EPYC that was busy with other work, so another run can take half as long. The archive is in memory, and every file is checked against the plain
replay. Times are in µs, without signatures.

```
cargo run --release -p ogv-reduce --example costs
```

**A file as an image and as a track.** These are means over ordinary edits of source code. "Unpacking" is the client's work for a whole image, or for one step on a version that it has.

| Lines | Lines an edit | Text, bytes | Track, bytes | Image, bytes | Patch on the track, µs | Patch on the image, µs | Read from the track, µs | Bytes sent | Read from the image, µs | Bytes sent | Unpacking, µs | Unpacking one step, µs |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 50 | 16 | 2055 | 10366 | 3880 | 14.6 | 17.2 | 6.7 | 2773 | 2.8 | 3373 | 18.2 | 6.5 |
| 170 | 16 | 6921 | 18571 | 7730 | 15.8 | 21.0 | 12.3 | 8271 | 3.4 | 6940 | 35.9 | 10.1 |
| 3000 | 2 | 122036 | 706954 | 333650 | 28.0 | 16.2 | 697 | 243515 | 28.6 | 210934 | 716 | 180 |
| 30000 | 3 | 1231745 | 2603608 | 837378 | 47.8 | 38.2 | 2283 | 1435329 | 141 | 662227 | 2734 | 531 |

**One conflict beside many others.** These are medians of 101. The held edit joins a conflict whose line has been rewritten since, and the page has ten contenders with their sides.

| Lines | Other conflicts | Other contenders | Rewrites since | Hunks of one held edit | An edit | A held edit | Its fate and side | A page of ten | A decision | An edit over the winner |
|---|---|---|---|---|---|---|---|---|---|---|
| 3000 | 10 | 10 | 10 | 1 | 2.1 | 2.8 | 7.9 | 31.4 | 3.2 | 2.2 |
| 30000 | 10 | 10 | 10 | 1 | 2.1 | 2.8 | 8.0 | 31.7 | 3.3 | 2.1 |
| 30000 | 10000 | 10 | 10 | 1 | 5.6 | 5.6 | 12.5 | 39.7 | 5.1 | 5.9 |
| 3000 | 10 | 10000 | 10 | 1 | 3.7 | 5.2 | 9.6 | 36.3 | 5.3 | 3.5 |
| 3000 | 10 | 10 | 10000 | 1 | 3.1 | 12.3 | 13.9 | 52.4 | 5.3 | 3.3 |
| 30000 | 10 | 10 | 10 | 10000 | 2.7 | 3.1 | 8.2 | 33.7 | 3.6 | 2.4 |
| 30000 | 10000 | 10000 | 10000 | 10000 | 6.0 | 7.9 | 15.5 | 43.0 | 6.9 | 5.9 |

**The two formats.** Format 2 hashes each line alone, so that it can be erased.

| Operation | Format | Bytes | Encode and hash, µs | Decode and hash, µs |
|---|---|---|---|---|
| An edit of 1 lines | 1 | 280 | 2.2 | 3.1 |
| An edit of 1 lines | 2 | 302 | 3.5 | 4.4 |
| An edit of 16 lines | 1 | 1005 | 3.8 | 4.6 |
| An edit of 16 lines | 2 | 1027 | 8.6 | 9.5 |
| An edit of 10000 lines | 1 | 412500 | 181.4 | 217.6 |
| An edit of 10000 lines | 2 | 412522 | 2244.9 | 2344.6 |

**Long histories on a track.** The hot file has 3,000 lines and 30 edits in flight, and spills about 230 bytes an edit.

```
cargo run --release -p ogv-reduce --example speed 84
```

| Case | Cost |
|---|---|
| An edit of the hot file, after 10,000; after a million | 7; 10 µs, and 9; 19 more for checkpoints |
| The plain replay of that file | 4 to 7 µs an edit |
| An edit 800,000 or more edits late | 43 µs |
| A chain that meets and displaces one of 1,000; 10,000; 100,000 | 25; 34; 43 µs an edit |
| 96,000 appends, 1,200 at a time at one gap | 21 µs an edit |
| Reading such a conflict with every side, in a file of 1 line; of 95,000 | 8 ms; 12 ms |
| 30,000; 300,000 hunks that jump between a file's ends | 3; 4 µs a hunk in one edit, and 8; 11 µs in an operation each |
