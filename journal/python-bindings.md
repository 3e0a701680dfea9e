# Python bindings

## The problem

One package must serve blocking code and asyncio, never hold the interpreter's lock while it waits, and land 2,000 edits a
second. A write that times out or is cancelled may still land, and the caller must have a safe next step.

## Waiting

- **A thread for each call,** through `asyncio.to_thread`. Cancelling does not stop the call, and a pool of a few dozen
  threads caps the calls in flight. Not built.
- **`pyo3-async-runtimes`.** The usual choice. Runtime threads take the interpreter's lock to deliver each result, so we
  expected contention, and a risk when the interpreter exits with calls in flight. We did not build or measure it.
- **Jobs and a bell.** Chosen. Each native call gives a job. A blocking caller runs it with the lock released, and looks for
  signals every 100 ms. An event loop starts it and watches one socket, which holds a byte while any job has finished. No
  Rust thread enters the interpreter, and each call is written once.

The rate passed at the first try, untuned; the figures are [with those of 0.1](figures-of-0.1.md#python-and-mcp). An edit costs about six times less CPU
with 256 tasks than with one. Our guess is shared wake-ups and socket writes, and we did not profile it.

## Unconfirmed writes

The Rust client keeps an unconfirmed change and sends it before the next. With hundreds of tasks on one client, that would
report one task's failure to another, and a cancelled future keeps nothing. So in Python the signed change is a value:
`NotConfirmed` carries it, and `sign` then `send` covers cancellation. A watch keeps only a token, on the Python side, and
moves it when an update is handed over, so cancelling loses none.

## Paths in use

Creating a file where one exists can push the old one into a conflict, so the client asks first. The first version asked
about every path, 16 at a time, and creating 5,000 files took 933 ms. Asking about each directory first, skipping the
paths in a new one, and allowing 128 questions at once brought that to 193 ms. Both runs were on a loaded machine. Files
added to a directory that exists still cost a question each.

## Building without Python

PyO3 is behind a feature that only Maturin turns on, so the crate is empty in a plain `cargo build`. Leaving the crate out
of the workspace would have meant a second lock file.
