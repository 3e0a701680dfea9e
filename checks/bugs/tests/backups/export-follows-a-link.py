# Input: backup.bundle is a symbolic link to a file on another volume. Work lands, and `bundle export backup.bundle` runs.
# Without the fix: it exits 0, and has replaced the link by a local file. The backup on the other volume stays old from then on.
# Right: it writes the file that the link names, or refuses the link.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n"})
os.mkdir(f"{ROOT}/volume")
cli("bundle", "export", "volume/backup.bundle", "--url", c.url())
os.symlink(f"{ROOT}/volume/backup.bundle", f"{ROOT}/backup.bundle")
c.import_files({"b": "0\n"})
status, _ = run("bundle", "export", "volume/backup.bundle" if CONTROL else "backup.bundle", "--url", c.url())
kept, now = cli("replay", "volume/backup.bundle")["operations"], cli("digest", "--url", c.url())["operations"]
verdict(
    status or kept == now, f"the export exits {status}; the volume's backup has {kept} operations of {now}"
)
