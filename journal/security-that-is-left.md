# Four holes that stay open

Each has a marked script. None lets in a stranger. For each, this says what was weighed, and why it was not built.

## A signed HTTP request can be repeated for 30 s

| Option | Why not |
|---|---|
| A node remembers each signature for 30 s | The header names no node, so the thief asks another. And two threads that make one request in one millisecond sign the same bytes, so a program that follows the manual would be refused at random. |
| The nodes share what they have seen | Every read would wait for another region, and would fail in a partition |
| The signature covers the TLS session, as the native protocol's does | It closes the hole. But few HTTP libraries give that value, and none can before it has connected. Every HTTP client would break. |

A repeated write changes nothing. So the harm is one answer, to someone who can read headers inside TLS.

## An approved test leaves something in a cache

The user has named the directory so that one test's output serves the next.

| Option | Why not |
|---|---|
| An overlay that is kept only if the branch is merged | It takes a mount, which most containers forbid. Landlock was chosen as it needs none. |
| A copy of the cache for each test | A build's cache has gigabytes, and copying them is most of what it saves |
| Empty it after a test has failed | It is the user's directory, such as `~/.cargo/registry`. And a test can pass while its branch stays out. |

## A key that is encrypted, or packed in a rare way

Gzip and zip are [searched](bugs/packed-key-and-decoded-password.md). No list of formats ends, and an encrypted file cannot be told from noise. A program that builds its own operations passes any check in a client.
Nodes could check, but whoever means to leak a key can encode it, so the guard is only against slips.

## An ignored file gets an unrelated name before any command has seen it

[No rule can tell that](bugs/ignored-file-moved-to-another-name.md) from how editors save.
