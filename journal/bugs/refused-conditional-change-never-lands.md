# A refused conditional change never lands

Area: Whole changes

**Found by** a tester of the core. A land with `if_unchanged` went to a frozen node, failed over, and was told that it was not saved. The condition came true again, and the node woke and landed it.

**Cause.** A node refused a repeat without saving anything that would stop the first copy.

**Fix.** Only a change that no other call has sent is refused unsaved. A repeat is saved, tried and withdrawn, which ends every copy.

That first broke `copies/failed-condition-leaves-the-earlier-land-held.py`. A land that replaces a held one was always sent as a repeat, so it was saved and took that one's place. It now says that it is new.

**Test.** `checks/bugs/tests/whole/refused-conditional-change-never-lands.py`.

**Cost.** A refused repeat stays in history, as a withdrawn change. So does one that was signed first and sent by a later call, since it may be a repeat.
