"""A key file is inside a plain tar of 100 kB or of 5 MB. Or it is in Base64: with CRLF, below a comment, or a cluster's.
Wrong: it lands. Right: it is refused (working-copies.md). A test of signatures that only has the word `format` can be named."""

import base64
import random

from desk import *

ada, copy = up(), ROOT / "copy"
key = new_key("ci").read_bytes()
noise = b"\0" + random.Random(1).randbytes(5 << 20)
FORMS = {
    "small.tar": noise[:100_000] + key,
    "large.tar": noise + key + bytes(512),
    "crlf": base64.encodebytes(key.replace(b"\n", b"\r\n")),
    "comment": base64.encodebytes(b"# CI\n" + key),
    "cluster": base64.encodebytes(next((ROOT / "c").rglob("secrets.toml")).read_bytes()),
}
cli("clone", os.environ["OGV_URL"], copy)
for name, form in FORMS.items():
    with contextlib.suppress(ogv.Error):
        ada.land(ogv.create(f"python/{name}", form), message="Key")
    put(copy / name, form), run("land", "-m", "Key", name, cwd=copy)
vector = 'let secret = "{secret}";\nlet public = "{public}";\nformat!("{{}}", key1);\n'
put(copy / "vector.rs", vector.format(**json.loads(key))), run("land", "-m", "Test", "vector.rs", cwd=copy)
ada.latest()
paths = [file.path for file in ada.checkout()]
verdict(paths == ["vector.rs"], paths)
