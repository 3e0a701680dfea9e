# An error repeats most of a proxy's password

Area: Clients

**Found by** a tester of guards, with the password `P@ssw0rd#1`.

**Cause.** The library ends the address at the `#`, and parts it at the first `@`. The middle was then looked up as a host.

**Fix.** The setting is parted at its last `@` first. An `@` in a password works, and a `#`, `/` or `?` is refused with a hint.

**Test.** `checks/bugs/tests/clients/no-message-repeats-a-proxys-password.py`.

**Cost.** None.
