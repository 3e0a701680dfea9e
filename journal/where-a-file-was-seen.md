# Where a file was seen

A sandbox hides a path by mounting something over it, and a land must not take that for a delete. But containers also mount volumes in which people really work.

## What failed: to know a mask by its looks

0.6 took a mount for a mask if it was an empty file, or a directory with no tracked name. One `mkdir` ended that, and so did a sync's own write. The land then [deleted every hidden file](bugs/a-mask-with-one-tracked-name.md). A stub with some text in it landed as an edit.

## The options

| Option | For | Against |
|---|---|---|
| Never delete on another mount than that of `.ogv` | No record | Every `rm` and `mv` on a volume must be named, for good. A file that was landed from a mount is still deleted once that is gone. |
| Record each file's mount number or device | Simple | Both change with each container and each boot. A bind mount shares its device with what it hides. |
| A field for each file in the index | Exact | A new format, for the few copies that have mounts |
| **A small table of paths and volumes** | Exact, and empty without mounts | It must learn when files have been copied to a volume. |

None but the last was built.

## The choice

A volume is known by the inode and the birth of its top directory. `.ogv/volumes` maps paths to volumes, and the nearest entry above a file counts. Only a file that differs is asked where it is now, so a clean scan makes no more calls.

- **A directory that is mounted on itself is no other volume.** Sandboxes do that to make a part writable. The listing of its parent has the inode of what is covered, so no record is needed. One that is bound back within a mask is known by the system's table of mounts.
- **A volume that has at least half of the files unchanged is a copy of the directory.** Its files then count as seen there. Those that it lacks stay with their old volume, so even this deletes nothing. An empty file proves nothing. At first only missing files counted against it, and stubs beside one real README landed.
- **A file that differs there stays too, if it is older than the last land or sync of its path.** The first version took all along, and work that had landed from a volume was reverted by the old files beneath it. The second went by the copy's last sync of any path, and a tester's fresh edits were skipped after a sync. So each path within a volume has its own time.
  A time proves too little: [a `cp`](bugs/new-volume-with-an-older-file.md) or [an edit](bugs/edit-beneath-a-volume.md) renews it.
- **A name must be the file's own.** An agent that has made one file in a mask may well land its directory.

## What it costs

A copy with volumes keeps a time for each path that has changed on one. A land makes three more `statx` calls for each file that it handles, and a sync up to four. A file that was deleted on a volume before any command had seen it there must be named.
If a directory is renamed outside a sandbox, which then masks the new name, its files look deleted: nothing inside ties the two together.
