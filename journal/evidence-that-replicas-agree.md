# Evidence that replicas agree

Replicas of 0.4.0 could differ, because an image did not always equal the definition. The fixes came with a wider random test. This page asks whether that test, and three other checks, show what they seem to.

## Does the test notice each fix?

Mostly it did not. Each fix was taken out alone, and this was run with its usual seeds:

```sh
cargo test --profile quick -p ogv-reduce --test reduce an_image_equals_the_def
```

| Fix taken out | Failures in its 2,000 histories | In 1,600 aimed ones, which it now has too |
|---|---|---|
| An older format in a woven file goes to the track | 2 | 12 |
| A note takes no edit | 12 | Not run: none has a note |
| A late entry beside a rewritten line goes to the track | 0 | 5 |
| A claim whose own edits meet is every other's rival | 0 | 284 |
| Blobs are kept by their line | 0 | 325 |
| The same, only for a file's content | 0 | 277 |
| The same, only for a side | 0 | 274 |
| The same, only for equal edits | 0 | 42 |

The first attempt at aimed histories only changed the shares of the wide ones. It caught the blobs twice in 3,600, the entries and claims never, and doubled the test's time.
Those of `world/aimed.rs` have four to six steps of two or three kinds, and take about two seconds in all. The definition has no sides, so the test now compares their blobs with what was signed.

Four parts still pass that test when they are taken out.

| Part | Why |
|---|---|
| An image that its track does not fit is made again | It guards against other bugs, so no history reaches it. `an_image_that_its_track_does_not_fit_is_made_again` fails. |
| A trace compares blobs by their line | The definition has no traces. A new test fails, and found [a bug](bugs/copies-of-different-blobs-are-no-twins.md). |
| `Outset` refuses a note | It takes only plain edits, and an operation with a note must be a claim. No signed input reaches it. |
| `Reader::origins` takes a blob by its line | Its one caller looks the blob up again. |

## Fresh histories

```sh
OGV_FIRST_SEED=7100000 OGV_SEEDS=20000 cargo test --profile quick -p ogv-reduce --test reduce an_image_equals_the_def
```

All 180,000 passed, each in five orders: 20,000 plain, 80,000 wide and 80,000 aimed. That took 50 minutes on a share of three cores, with reduction as it was when the aimed histories were added.

## Real input, with a rebuilt view

`checks.real_input` verified every region once. It now also deletes one node's view, and requires the same digests of every region once that is rebuilt.

```sh
python3 -m checks.real_input CLICK --placement global --seed 7101    # and regional
```

| Placement | Faults | Decisions | Required lines | Both verifications | Its account |
|---|---|---|---|---|---|
| `global` | 8 | 175 | 1,068 | Passed | **1 line lost** |
| `regional` | 8 | 117 | 711 | Passed | Right |

That line was a new file's, in a change that was kept. The keep's undo was held, and so was its copy of the change. One agent dropped the copy, while the line was still in the tree.
Another merged the undo's contested file by hand, which takes its other files as they are. Its side showed the removal, and its result named the line's author.
So two decisions that showed the line chose against it, as the manual allows. The account excuses neither, and was left as it is, since an excuse there [once hid real losses](real-input.md#what-went-wrong).

Seed 8101 on `54e37366`, and seed 8102 on `8c3ffb39`, then passed both verifications and the account, with each placement.

## Stored data

```sh
cargo test -p ogv --test cli stored::    # 7 tests
pytest checks/second -k release          # 5
```

| Release | Archive | Written by |
|---|---|---|
| 0.1.0 | `stored-v1` | A build from before that release |
| 0.2.0 | `stored-v2`, `stored-v2-unconfirmed` | A build from just before it, and the release |
| 0.3.0 | `stored-0.3` | The release |
| 0.4.0 | `stored-0.4`, which is new | The release |

Each must give its recorded digests from a node, from `verify`, from a replay of its bundle, and from the second implementation, which used to read only two of them.
No archive had a branch. The new one has 13 tags, 11 of them of branches: after edits, list entries, decisions, undos, a directory's move and a pick, and before a merge and a close.
Each gives the files that 0.4.0 gave, both from the data directory and from a restored backup. Its open branch can be merged, and its rule binds. All passed at the first try.
