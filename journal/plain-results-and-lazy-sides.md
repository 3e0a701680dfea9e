# Python's results: plain data, with sides that come later

**The problem.** Two needs pull apart. A worker of a process pool could not return a `Landed`, and `asdict` failed on a `Conflict`, because
each held a native object. And a listing fetched every side of every conflict, which is what swamped clusters whose agents listed conflicts.

**Options.**

| Option | Result |
|---|---|
| Make the native objects picklable | `asdict` works, but what it gives cannot be written as JSON. |
| `sides` as a property | `asdict`, `==` and `repr` leave properties out, so a logged conflict would lose its sides. |
| A separate outline type | Every released program reads `contenders[0].sides` from a listing. |
| **Ordinary dataclass fields whose slots are left empty** | Chosen. `__getattr__` runs only for an empty slot, and fetches them all. |

Everything that walks the fields, `pickle` and `asdict` included, so gets whole, plain data, and a filled field costs nothing extra. The
conflict's cut is a string in the record, so a copy in another process can be decided. `wait` needs only the operation's id, and
`Landed` no longer holds the signed bytes.

The cost is that the late fetch blocks, also in a coroutine, since an attribute cannot be awaited. `await repo.conflict(id)` avoids it.

**A function that makes an edit again** has to run in the middle of a landing, but no Rust thread may take the interpreter's lock. So the
job ends early with a question that holds the rest of the landing, and the Python half calls the function and starts the next job. The function
can then be a coroutine, and its exceptions reach the caller as they are.

**Short waits.** A watch with a timeout of 30 ms never delivered anything, because the timeout cancelled the look that had found the change. And a
frozen node looked just like silence. Now the timeout ends only the waiting. One more look follows, with five seconds of its own, and its failure is the
watch's failure. The command line and HTTP use the same function.
