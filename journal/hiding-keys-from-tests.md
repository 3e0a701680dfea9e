# Hiding keys from tests

A test runs a branch's code as the user who signs its result. A tester showed that such a test [could copy the key](bugs/branchs-test-cannot-sign-as-its-queue.md), with the manual's first recipe.

| Option | For | Against |
|---|---|---|
| Refuse a key that is in a file | It needs nothing of the kernel. | It breaks the usual use of `ogv test` and `ogv queue`, and `cat key \|` gets round it while the file stays readable. |
| Mount an empty file over the key, in a user namespace | It hides just that file. | Docker and some distributions forbid such namespaces by default. |
| Landlock | It needs no privilege, and containers allow it. | It can only allow. So files that are new in a directory above the key are hidden too. It needs Linux 5.19, as earlier versions forbid moves between directories. |

A run tries the mount, then Landlock, and is refused if neither works. Both stop `sudo`, which is why [neither was built at first](the-gate-and-the-queue.md). A user with no key file needs neither, so the recipe with a pipe works as before.

## Root

A user namespace also [took away root's power over the network](bugs/roots-test-may-listen-on-a-low-port.md). So root first tries a mount namespace alone, and must then bar by other means what the user namespace did:

- It drops every power that gets behind a mount or into the kernel's memory, such as to open a file by its handle.
- Another process of root's that has no powers shows the key under `/proc/PID/root`. Any rules of Landlock bar that, so the test gets the mildest: one for each TCP port, which allows it.

## Details that matter

- Root keeps its powers in its namespace, and could unmount the cover. So the powers to mount and to trace are dropped.
- A process can map only its own user. Root's tests need the others, so the tester writes the maps from outside.
- A test may rename the key's directory. So the tester holds each key file open, and asks where it is before each run.

This is no sandbox. A test can still change the user's other files, such as a shell's profile, and so have its code run outside. Only another user or a container stops that.
