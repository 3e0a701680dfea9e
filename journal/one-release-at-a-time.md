# One release at a time

## The problem

Nodes and clients of 0.1 to 0.3 worked beside each other, and clients could write at every old feature level. That froze the wire, which the work on speed must change, and it kept every repair that level 5 replaces.
It also cost the tests: CI built two old releases, 27 scripts were skipped in silence without them, and one script needed two release builds after each edit.
It was not sound either. A watch failed during a rolling upgrade, and five stories of undo were wrong at level 0.

## The choice

Stored data and users' programs keep working. Old binaries do not.

- Each end names its release in the TLS handshake, by ALPN. An old client would take a failed handshake for a dead node and retry for 30 s, so nodes let it in and answer every call with one error.
- A client always signs changes in the newest format, and a repository below that level refuses them. We first meant to refuse in the client, but the node's refusal needs no code there, and is right even for a client that has not heard of an upgrade.
  Keys and tags are signed at the repository's own level, since an upgrade or a rescue may need them first. The first form missed `key new`, and two scripts caught that.
- A script that needed an old binary now starts from what that binary wrote, and takes only its last step with this release.

The price is that an upgrade stops the cluster.

## What stays wrong in old history

An undo of an undo of format 1, in a file that has been restored, is refused: format 1 does not record enough to get it right.
One story remains. After a late decision has displaced an undo at level 0, a further undo can put a line on the other side of a neighbour. No line is lost or doubled, nothing writes such history any more, and stored operations cannot change. So it is a limit.

So is the order after a merge by hand has moved a line's neighbour. The line returns to its very place, and Git's revert gives the same place.

## The scripts' build

One call of Cargo now builds the binary and the Python module, in a profile with no link-time optimisation and with incremental compilation. Boxing the client's `async fn`s, to spare the front ends their copies, was not done.

## The commit of format 3 and level 5

They are those of `8c902dec`. An operation that is valid there means the same in every later release.
