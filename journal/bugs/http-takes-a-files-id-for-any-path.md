# HTTP takes a file's id for any path

Area: Clients

**Found by** a reader of the manual. It had promised `file` wherever `path` is taken. Six calls ignored it, and a first fix refused it and narrowed the promise.

**Cause.** Those calls go by a path, and another file may have a deleted one's.

**Fix.** They look the path up at their own cut, and leave other files out. The log goes by the id itself.

**Test.** `checks/bugs/tests/clients/http-takes-a-files-id-for-any-path.py`.

**Cost.** One more read for such a call.
