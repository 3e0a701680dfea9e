"""`ogv serve` has saved a file, and starts again with no data directory. This happens twice.
Wrong: it takes writes, as if it were new. Right: it takes none until the admin has accepted the loss, and then it does."""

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
    server.start()
    write().returncode == 75 or verdict(False, f"the {turn} loss went unnoticed")
    cli("cluster", "accept-loss", server.dir, "--yes")
verdict(True)
