"""Two files in UTF-16 with no byte-order mark have the word that is searched for. Two others are binary.
Wrong: `grep` says nothing of the texts. Right: it names just those, also in a second search."""

from single import *

serve()
texts = {f"{order}.rc": "CAPTION OldName \u8868\r\n".encode(f"utf-16-{order}") for order in ("le", "be")}
files = texts | {"zeros.bin": bytes(100), "all.bin": bytes(range(256))}
fill(files)
said = [done.stdout + done.stderr for done in (run("--json", "grep", "OldName") for _ in range(2))]
verdict(all([path for path in files if path in it] == list(texts) for it in said), said)
