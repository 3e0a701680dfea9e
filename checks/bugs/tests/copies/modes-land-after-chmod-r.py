# Input: `chmod -R 755 .` (or `chmod -R +x`, `a+rwx`) in a working copy. Later a new script is made executable, and another is made plain, and both are landed.
# Without the fix: .ogv/lock is executable, which is taken for a disk with no modes, for good. "Landed", but the script lands as a plain file, and no chmod is ever seen.
# Right: the modes land as the disk has them. CONTROL=1 leaves .ogv out of the chmod.
from single import *

serve()
fill({"a.txt": "one\n"})
copy = clone("copy")
subprocess.run(["chmod", "-R", "755", copy / "a.txt" if CONTROL else copy], check=True)
os.chmod(copy / "a.txt", 0o644)
write(copy, {"run.sh": "#!/bin/sh\n"})
os.chmod(copy / "run.sh", 0o755)
said = run("land", "-m", "a script", cwd=copy).stdout.strip()
mode = (clone("fresh") / "run.sh").stat().st_mode
verdict(bool(mode & 0o100), f"{said!r}; in a fresh clone run.sh has mode {mode & 0o777:o}")
