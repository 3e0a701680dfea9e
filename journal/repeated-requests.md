# Repeating a signed HTTP request

## The problem

A request's signature covers its time, and a node keeps no record of those it has seen. So whoever holds a header could repeat that request for five minutes.

## What a repeat can do

A test sends each kind of request twice to each of three nodes. A draft saves nothing, and what it returns cannot be saved without the key. A write,
be it an edit or a decision, is the same operations and counts once. A read gives a fresh answer, until the key is revoked.

So only reads matter. The header travels inside TLS to a pinned cluster, and neither a node nor the example agent logs it. Taking one needs the client's memory, where
the key is, or a log of its requests that someone turned on.

## Options

| Option | Why not |
|---|---|
| A node remembers signatures | Any other node takes the header, as does the same one after a restart. Equal requests in one millisecond would be refused. |
| Also sign the node's name, and a nonce | A client behind a balancer does not know which node it reaches. A node must hold every signature of the window, and a restart still forgets them. |
| Sign something that belongs to the connection | It closes the gap. But most HTTP libraries choose the connection after the headers are made, and the API is there for those libraries. The binary protocol does this. |
| **A window of 30 s** | Chosen. It leaves a tenth of the time. A clock that is further off gets an error that gives both times. |

None of the first three was built.
