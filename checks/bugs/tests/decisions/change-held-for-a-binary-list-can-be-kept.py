# LIST=all. Ada is refused when she makes the list binary, so she deletes it, and puts the binary file beside it. Bob, who has not seen that, lands an entry with an edit of `code`. `--keep` of his change must work. CONTROL=1: she only adds a line.
from single import *

serve(); repo = ogv.connect(); bob = repo.with_key(key("bob"))
repo.land(ogv.create(".ogvrules", "LIST=all\n"), ogv.create("LIST", "a\n"), ogv.create("code", "a\n"), message="Start"); time.sleep(1.5)
bob.latest(); edits = [f.splice(0, 0, "bob\n") for f in bob.read_many(["LIST", "code"])]
try: repo.land(repo.read("LIST").write("ada\na\n" if CONTROL else b"a\n\0b"), message="Ada"); CONTROL or verdict(False, "the list has become binary")
except ogv.Error: repo.land(repo.read("LIST").delete(), ogv.create("LIST.bin", b"a\n\0b"), message="Ada")
op = bob.land(*edits, message="Bob").op; repo.latest()
try: [repo.decide(x, keep=op) for x in list(repo.conflicts())]
except ogv.Error as error: verdict(False, error)
verdict("bob" in repo.read("code").text, repo.read("LIST").data)
