# Hiding keys from tests

A test runs a branch's code as the user who signs its result. A tester showed that such a test [could copy the key](bugs/branchs-test-cannot-sign-as-its-queue.md), with the manual's first recipe.

## What failed: to hide one file

0.5 left a test everything but the key files. It tried three means in turn: a mount over each file, the same in a user namespace, and Landlock with a rule for all that stood beside the way to a key. Testers broke each.

| The test | Why |
|---|---|
| Read a key that was written again by a rename | A mount covers a name, and goes when that is replaced |
| Read it through a second mount | A file has more paths than one |
| Gave it another name by `ln` and `rm`, and read that in its next run | Only reading was barred |
| Could not run `git config --global` | New files above a key were unreadable. Five reruns did not help, as Git's lock stayed. |
| Could not run `ssh` | In a user namespace, root's files seem to be nobody's |

A test could also write a shell's profile, and so get the key later. The wrong guess was that the ways to a file can be listed while a test may change them.

## The choice: to allow what is needed

| Option | For | Against |
|---|---|---|
| Refuse a key that is in a file | It needs nothing of the kernel. | `cat key \|` gets round it while the file stays readable. |
| A new root in a mount namespace, as Bubblewrap makes | A private `/tmp`, and no sockets | Docker and some distributions forbid it, so it needs a second means. It breaks `ssh` as before. |
| **Landlock alone, with a list of paths** | One means for root, users and containers. A test can change nothing above a key. | Linux 5.19. No `sudo`, no `/tmp`, and caches must be named. |

The question is now only whether a key lies within the list. That is asked at the start and before each run, of the very directories that the rules then name, by device and inode. A key's other mounts come from `mountinfo`. Its hard links cannot be found, so such a key is refused.

- **The home is new for each run.** One that lasted would be a cache for free, but a branch could leave `.cargo/config.toml` there, and decide the next test.
- **What is named in the user's home is linked into the test's.** So `--allow-write ~/.npm` needs no variable, and no knowledge of npm.
- **Toolchains come from `PATH`.** They are only readable, and one that holds a key is left out. A system directory that holds a key is a refusal, as nothing would run without it.
- **`/tmp` is not on the list.** To allow it unless a known key is there was weighed. But a key that is piped in is not known.

A second round of testing read the key in four more ways:

| The key | Why | Now |
|---|---|---|
| Came by `--key /dev/stdin < FILE`, and lay in a toolchain | The keeper sought it through its own standard input. | The tester resolves the name at its start. |
| Was missing as the test began, and was then written again | A toolchain was left out only for a file that was there. | Also for the place of a missing one |
| Was in a layer of an overlay | Such a file has two identities. | The layers come from `mountinfo`. |
| Was in a variable, as CI services hand it over | Only `OGV_` variables were unset. | So is any that has the secret. |

## Root

Root's test stays in the machine's namespaces, so it keeps its [power over the network](bugs/roots-test-may-listen-on-a-low-port.md). It loses every power that reads a file by other means than its path, such as by its handle, or that gets into the kernel's memory. It may not write `/proc`, where `core_pattern` would run a program outside.

Sockets were left open at first, since tests use databases and build daemons. A test then [took the key through one](bugs/a-test-asks-a-daemon-for-the-key.md). So they must now be named, as must [variables](bugs/a-test-has-its-queues-variables.md).
