# Adding nodes keeps the settings of the others

Area: Backups

**Found by** a tester of the operator's tools. `cluster add` with the whole hosts file wrote every `node.toml` anew, without `data`. After a restart the cluster was empty
and `ready`.

**Cause.** It wrote a folder for each host that was listed.

**Fix.** It writes only those of new hosts, and any that are missing. `cluster replace` changes the address and the monitor, and keeps the other settings.

**Test.** `checks/bugs/tests/backups/add-keeps-the-data-setting.py`.

**Cost.** None.
