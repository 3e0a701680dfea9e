# A test takes the key through a socket of its user

Area: Branches and review

**Found by** a tester of guards, with a stand-in for Docker's daemon.

**Cause.** Landlock was asked only for the rights of its version 3, which do not cover connections.

**Fix.** A test may connect only to sockets within what it may write, and to no abstract one outside itself. That takes versions 9 and 6. `~/.cargo` and `~/.local` are no longer readable for having a `bin` on `PATH`, as both hold credentials.

**Test.** `checks/bugs/tests/branches/test-takes-no-key-through-its-users-socket.py`.

**Cost.** A database's socket must be named. On an older kernel, sockets stay open.
