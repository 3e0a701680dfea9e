"""`ogv serve` has saved a file, and starts again with no data directory. This happens twice.
Wrong: it takes writes, as if it were new. Right: it takes none until the admin has called the disk new, and then it does."""

from storelab import *

server, wrong = Served(), []
server.start()
put("files/f", "text\n")
write = lambda: execute("import", "files", "--url", server.url, "--timeout", "5", env={"OGV_HOME": str(ROOT / "home")})
for turn in "first", "second":
    shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
    until(lambda: not write().returncode, 30) or verdict(False, f"no {turn} write", write().stderr)
    server.kill()
    shutil.rmtree(f"{server.dir}/nodes/main/data")
    shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
    waiting = spawn(OGV, "serve", server.dir, stdout=subprocess.DEVNULL, stderr=open(ROOT / "log", "w"))
    until(lambda: "--new-disk" in (ROOT / "log").read_text(), 30) or verdict(False, "no alarm")
    refused = write()
    refused.returncode == 75 and "--new-disk" in refused.stderr or verdict(False, turn, refused.stderr)
    waiting.kill(), waiting.wait()
    call_disks_new(f"{server.dir}/nodes/main")
    server.start()
verdict(True)
