"""The tester's key comes by `--key /dev/stdin < FILE`, or from a variable, as a CI service gives it. Or its file is in an
overlay, or is missing as a test begins, since it is being renewed. The test prints what it finds.

Wrong: it prints the key. Right: it does not, or no test is run.
"""

import base64

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
text, said = ci.read_text(), {}
secret = json.loads(text)["secret"]


def tested(key, script, *options, **how):
    return execute("--key", key, "test", "b", "--as", "unit", *options, "--", "sh", "-c", f"echo ran; {script}", **how).stderr


# A test may read the installation of each program on `PATH`.
(ROOT / "tools/bin").mkdir(parents=True)
beside, tools = shutil.copy(ci, ROOT / "tools"), {"PATH": f"{ROOT}/tools/bin:{os.environ['PATH']}"}
with open(beside) as file:
    said["redirected"] = tested("/dev/stdin", f"cat {beside}", env=tools, stdin=file)

variables = {"PLAIN": text, "CODED": base64.encodebytes(text.encode()).decode(), "OTHER": "stays"}
named = (f"--allow-env={it}" for it in variables)
said["variable"] = tested("/dev/stdin", 'echo "$PLAIN $OTHER"; echo "$CODED" | base64 -d', *named, env=variables, input=text)
"stays" in said["variable"] or verdict(False, "it lacks the other variables")

for name in "lower", "upper", "merged":
    (ROOT / name).mkdir()
layers = f"lowerdir={ROOT}/upper:{ROOT}/lower"
shutil.copy(ci, ROOT / "lower"), subprocess.run(["mount", "-t", "overlay", "none", "-o", layers, ROOT / "merged"], check=True)
atexit.register(subprocess.run, ["umount", "-l", ROOT / "merged"])
for own, other in ("lower", "merged"), ("merged", "lower"):
    said[own] = tested(ROOT / own / "ci.key", f"cat {ROOT}/{other}/ci.key", "--allow-read", ROOT / other)

test = f"touch {SIGNALS}/began; until [ -e {SIGNALS}/go ]; do sleep 0.05; done; cat {beside} >{SIGNALS}/read; echo ran"
command = OGV, "--json", "--key", beside, "queue", "--as", "unit", ALLOW_SIGNALS, "--", "sh", "-c", test
start(command, env=os.environ | tools, stdout=subprocess.DEVNULL)
until(SIGNALS.exists, 60) or unset("the queue did not start")
# Once it has merged a branch, it has read its key.
put(SIGNALS / "go", ""), cli("approve", "b")
until(lambda: ada.latest() and ada.branch("b").status == "merged", 60) or unset("the queue merged nothing")
os.remove(beside), os.remove(SIGNALS / "go"), os.remove(SIGNALS / "began")
ada.start_branch("c"), ada.on("c").land(ogv.create("c", "c\n"), message="Add"), cli("approve", "c")
until((SIGNALS / "began").exists, 60) or unset("no second test began")
shutil.copy(ci, beside), put(SIGNALS / "go", "")
until(lambda: ada.latest() and ada.branch("c").status == "merged", 60) or unset("the second test did not end")
said["renewed"] = "ran" + (SIGNALS / "read").read_text()

all("ran" in it or "no test is run" in it for it in said.values()) or unset(said)
read = [way for way in said if secret in said[way]]
verdict(not read, "read under:", read)
