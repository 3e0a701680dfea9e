"""A CI service hands over the key file in Base64, in four usual ways: with no padding, in quotes, behind `base64:`, and in JSON.
Right: a test has none of those variables, even if they are named. `CONTROL=1` gives plain Base64."""

import base64

from desk import *

ada = up()
create(ada, {"src/a": "a\n"})
key = new_key("ci", "--agent")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/b", "b\n"), message="Fix")
plain = base64.b64encode(key.read_bytes()).decode()
forms = {"UNPADDED": plain.rstrip("="), "QUOTED": f'"{plain}"', "PREFIXED": f"base64:{plain}", "ALL": json.dumps({"CI_KEY": plain})}
given = {f"CI_{name}": plain if CONTROL else value for name, value in forms.items()}
done = execute("--key", key, "test", "fix", "--as", "unit", *(f"--allow-env={it}" for it in given), "--", "env", env=given)
done.returncode == 0 and "PATH=" in done.stderr or unset(done.stderr[-500:])
had = [name for name, value in given.items() if f"{name}={value}" in done.stderr]
verdict(not had, "the test had", had)
