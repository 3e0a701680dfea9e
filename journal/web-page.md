# The web page

## Who may use it

The process behind the page holds a signing key and can read the whole repository, on a port that every local user and every open web
site can reach. These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A secret in the link, then a cookie | Cookies are not separated by port, so any other server on `127.0.0.1` that the browser visits would be sent it. |
| A lasting secret in the link's fragment, sent as a header | A terminal opens a link by passing it to a program, whose command line other users can read. It also stays in the scroll-back. |
| A ticket that works once, traded for a header secret | Chosen. A link seen later is worth nothing. Its cost is that a second browser needs a new link, so the process prints one each time. |

A user who reads the link from a process list in the moment before the browser uses it can still win the race. The owner then finds the link
refused. For that reason `ogv ui` does not start the browser itself, and pasting the link has no such moment.

## Deciding what was seen

The page sends back the token at which it read the conflict, and the process reads exactly there again to build the decision. Keeping
the view in memory would have needed a cache, and an answer for when it has been evicted. A test lands a third contender after the page
has drawn two, and finds it still open after the click.

That alone would let a stale tab sign a rival to a decision made an hour ago, so the process first checks that the conflict is still open.

A box for merging by hand was left out: a `textarea` turns CRLF into LF, which would alter bytes that nobody touched.

## Sampling activity

At 30,000 operations a second the operations are about 24 MB a second, and `Changed` would name about as many files. Instead each poll
scans the newest packs of each stream, about 512 operations in all, and weights them by the packs that it skipped. The answer was 46 KB at
3,600 a second and 45 KB at 7,500. The rate is not estimated: it comes from the nodes' counters.

The first ranking kept any exact count. Under load it listed authors with a count of 1, left from the unsampled first poll, among 3,000 who
were all about as busy. Now, once any poll is a sample, everything needs four sightings. In that run the hot file stood at about 410, and the next at 37.

## Digests

Reading the node's code showed that a node which is behind, or lacks a shard, passes a digest on to another region. A table of "each region's
digests" could then agree without proving anything. So the page takes the meet of the ready nodes' cuts, which none has to wait for, and does
not ask a region with a node that is not ready. A node that fails between the two calls can still be answered for.

## What the screenshots changed

- Hues hashed from names gave two of three agents the same green, and both people the same orange. Colours are now handed out in order of
  appearance, and hashed only in a crowd. They can differ after a reload.
- Tinting every line made a file that one person had imported all beige. The main author's lines now have no tint.
- Under load, a conflict is often decided between being listed and being opened. That looked like an error, and now reads "Already decided".
