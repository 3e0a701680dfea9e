# An ignored file that is renamed before any command sees it

Area: Working copies

**Found by** a tester of working copies. A password was written to an ignored file, which a plain `mv` then gave an unrelated name. The next `land` took it as a new file.

**Cause.** No command ran while the file had its ignored name, and a disk does not record former names.

**No fix is sound.** These two leave the same names, bytes and order of times, on the file and on its directory:

```sh
echo text > config/local.yml; mv config/local.yml config/new.yml   # ignored, and must stay out
echo text > config/new.tmp;   mv config/new.tmp config/new.yml     # how editors and tools save, and must land
```

So any rule that withholds the first withholds the second. The only trace of a rename is a time of change later than the time of writing, which `chmod`, `cp -p` and
unpacking an archive leave too. Only a process that watches the disk all the time could know, and a working copy has none. Git's `add -A` takes such a file as well, and Jujutsu 0.40 does even after a `status`. So this is among the README's limits, and no bug.

**Test.** `checks/bugs/tests/copies/renamed-ignored-file-stays-out-once-a-command-has-seen-it.sh` pins both cases.

**Cost.** None.
