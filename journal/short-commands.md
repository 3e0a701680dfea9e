# Where a short command's time goes

## The problem

A small read took 13 to 16 ms, against Git's 3, and `blame` was 67 times faster than Git's where the goal is 100. All figures here are medians in ms, from binaries that took turns on a
heavily loaded machine.

Of `cat`'s 9.4, starting the process is 3.9: 42,725 relocations, page faults, and building the parser of 34 commands. The rest is a TLS handshake and four round trips, which prove the key,
fetch the layout, ask what is acknowledged, and read. No function is over a tenth of the profile.

## What was tried

| Change | Result |
|---|---|
| Certificates on P-256 rather than P-384, made for another reason | `cat`'s own CPU time about 8 to 5.7, in different turns |
| Read `/etc/localtime` directly. The library listed every zone on the disk to name it: 42 `getdents`. | `log`: 12.7 to 11.7 |
| `blame` spells out each author and minute once, not for each edit and line | With the zone, 15.8 to 13.9 |
| Leave by `_exit`, since the allocator hands back its pages one call at a time | 9.3 against 9.4. Taken out. |
| Turn huge pages off before `main`, since clearing pages was 8% of the profile | 190 more faults, and 9.7 became 10.2. Taken out. |
| `blame` on a single thread, with a quicker hash map | 8.9 against 8.9. Taken out. |

The two that looked largest in a trace gained nothing. What would help is fewer round trips: sending the proof, the welcome and the question of what is acknowledged together, and remembering the layout.
The key exchange is on P-384, which the TLS library lists first, and costs each side about half a millisecond.

## A page of the log

A stream's first page asks for 32 operations, and after an import those are parts of 1 MB. A page now ends once it has something and has read 32 KiB for each operation wanted. With 12 small
operations after an import of 87 MB, `log -n 10` takes 23, and 100 without that. If fewer than ten operations follow the import, it must still read through all the parts: 230 either way.
