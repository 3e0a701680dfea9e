# Plain HTTP against binary frames

**Problem.** Landing an edit takes three reads and a write, so the peak of 30,000 edits a second is about 120,000 calls.
One protocol would be simpler than two. The question was whether HTTP and JSON could be that one.

**What was built.** Both, over the same `Node::answer`.

- Frames: a length, a call's number and Postcard, many calls at once on a TLS connection. A key signs the TLS exporter
  value once for each connection.
- HTTP: axum and JSON. Every request is signed, because a stock HTTP library gives its caller no exporter value, and a
  bearer token could be used for any request by whoever saw it.

**Numbers.** `examples/http_against_frames.rs` in `crates/server`, three runs, on a machine with a load of about 100 on 32
cores. The node's own CPU time, which stayed within a quarter from run to run:

| | Frames | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| Read 9 KB with its authors | 18 to 21 µs | 107 to 118 µs | 95 to 117 µs |
| Read, edit, save, read back | 162 to 168 µs | 813 to 838 µs | 910 to 969 µs |

This compares the two interfaces as they ship, and not framing alone. An HTTP request pays for a signature check (37 µs by an
earlier measurement on a quiet core) and for JSON. Landing over HTTP is four requests rather than three, and the node builds the
draft, which means reading the file again. The parts were not profiled apart.

**Choice.** Frames for our own clients, and HTTP for programs that cannot link the Rust client. The 90,000 reads a second of the
peak would cost about 10 cores over HTTP and under 2 over frames, out of a goal of 36 for everything.

One shared HTTP/2 connection was no cheaper than 128 of HTTP/1.1, although it is for bare requests. The cost of each request
here hides the difference.

## Gathering writes

A task that has a message to write yields once first, so that the other ready tasks can add theirs. `examples/echo.rs` in
`crates/net`, calls a second on two threads, two runs each:

| Callers, bytes | Write at once | Yield first |
|---|---|---|
| 1, 200 | 57,000 to 60,000 | 35,000 to 36,000 |
| 32, 200 | 97,000 to 105,000 | 288,000 to 300,000 |
| 512, 200 | 160,000 to 262,000 | 536,000 to 566,000 |
| 512, 9,000 | 61,000 to 64,000 | 75,000 to 82,000 |

The yield stays. It costs a lone call 11 µs, which nobody sees beside a network, and gives two to three times the rate under load.
The socket is read and written by the task that matches calls to answers, so a call crosses one queue on its way out and none
but its own on the way back.

## Writing with only Ed25519

An operation's id needs BLAKE3 and the canonical encoding, and a good operation needs the rules for clients. Asking that of every
HTTP program would have put the rules in many places. So the node drafts with `ogv-edit`, and the caller signs the id. That works
because an id does not cover its signature. The price is that the caller trusts the node about what it signs, as it already does
about what it reads.

Each changed file carries the token at which it was read. With one token for a whole draft, an agent that read two files at
different times would overwrite, with no conflict, whatever came to the first in between.

The handlers need the log, conflicts with their messages, and checked blobs, which the Rust client already had. `Embedded` runs
that client against the node in the same process, so those jobs exist once. Streaming a blob over HTTP showed a flaw in it: the hash
was checked after the last chunk was given, by when an HTTP client has all of its `Content-Length`. The last chunk is now held back.
