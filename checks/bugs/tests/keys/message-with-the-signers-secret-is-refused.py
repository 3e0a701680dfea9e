"""A commit's message, or a land's, has the secret of the key that signs it. Wrong: every reader gets that key."""

from pushing import *

ada = start({"a": "a\n"})
bob = Clone("bob")
message = f"Use the key {json.loads((ROOT / 'bob.key').read_text())['secret']}"
bob.commit({"b": "b\n"}, message=message)
bob.is_refused("HEAD:main", "holds your private key"), bob.is_refused("HEAD:fix", "holds your private key")
cli("clone", os.environ["OGV_URL"], "copy", who="bob"), put("copy/c", "c\n")
status, said = run("land", "-m", message, cwd=ROOT / "copy", who="bob")
verdict(status != 0 and "holds your private key" in str(said) and not open_branches(), said)
