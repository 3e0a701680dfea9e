# Changes that a reboot has interrupted block their files while a copy is down

Area: Whole changes

**Found by** a tester of nodes. With one region down, the home region's machine restarted under load. The files of the changes that were landing took no whole change until that region was back.

**Cause.** A witness voids nothing until it has heard every copy, since its disk may be old. Every rival waited for that void.

**Fix.** A witness that may not sign still says that it refuses. Once both do, after the driver has stopped, [rivals pass the attempt](../disks-that-may-lack-the-past.md#stranded-attempts).

**Test.** `checks/bugs/tests/whole/changes-land-after-a-reboot-while-a-copy-is-down.py`.

**Cost.** In a group with copies, a driver that has waited 500 ms for a rival makes up to three more calls. Four such attempts on the same lines still block them, as a trial seeks no more rivals than that.
