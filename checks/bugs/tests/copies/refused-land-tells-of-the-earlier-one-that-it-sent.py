"""Bob's land is not confirmed, as the node's disk is full. Later he lands with `--if-unchanged`, after Ada has changed a file.
Wrong: that command saves his earlier land, exits with 1 and says only that nothing has landed.
Right: a command that fails names what it has landed on the way, as one that succeeds does.
With CONTROL=1 the second land has no condition.
"""

from single import *

small_file_system(ROOT / "disk", "256m")
server = serve("disk/repo", stderr=subprocess.DEVNULL)
fill({"f": "1\n", "g": "1\n", "h": "1\n"})
bob, ada = clone("bob"), clone("ada")
put(ada / "g", "ada\n"), cli("land", "-m", "Ada", cwd=ada)

subprocess.run(["cp", "/dev/urandom", ROOT / "disk/ballast"], stderr=subprocess.DEVNULL)
put(bob / "f", "".join(os.urandom(50).hex() + "\n" for _ in range(40_000)))
run("land", "-m", "First", "--timeout", 3, cwd=bob)
earlier = cli("status", "--offline", cwd=bob)["unconfirmed"] or unset("the first land is not kept")
server.kill(), server.wait(), (ROOT / "disk/ballast").unlink()
serve("disk/repo", port=server.url.rpartition(":")[2], stderr=subprocess.DEVNULL)
cli("cat", "f")["text"] == "1\n" or unset("the first land was saved")

put(bob / "h", "bob\n")
done = run("land", "-m", "Second", *([] if CONTROL else ["--if-unchanged"]), cwd=bob)
said, is_in = done.stdout + done.stderr, cli("cat", "f")["text"] != "1\n"
verdict(not is_in or earlier[:12] in said, said, "in the tree:", is_in)
