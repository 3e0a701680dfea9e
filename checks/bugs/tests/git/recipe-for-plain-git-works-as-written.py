"""Runs the commands of "Working with plain Git" in docs/git.md, and goes on with stock Git: a review, a second push, the queue
and a pull.
Right: the reviewer fetches each push, main gets the second once, and the agent's clone ends on main with its own line."""

from pushing import *

ada = up()
create(ada, {"limits.toml": "retries = 3\n"})
cli("protect", ".", "--test", "unit")
page = (Path(__file__).parents[4] / "docs/git.md").read_text().split("## Working with plain Git")[1]
host, agent = [block.split("```")[0] for block in page.split("```sh\n")[1:3]]
(ROOT / "bin/ogv").symlink_to(OGV)
os.environ["GIT_CONFIG_GLOBAL"] = str(ROOT / "gitconfig")
put("gitconfig", "[user]\nname = Fixer\nemail = fixer@example.org\n")
fixer = {"OGV_KEY": f"{ROOT}/fixer.key"}


def shell(script, folder="", **env):
    with open(ROOT / "log", "a") as log:
        done = subprocess.run(
            ["bash", "-ec", script], cwd=ROOT / folder, env=os.environ | env, stdout=log, stderr=log
        )
    return done.returncode == 0


def does(script, folder="", **env):
    expect(shell(script, folder, **env), script, (ROOT / "log").read_text()[-2000:])


def fetches(text):
    is_there = lambda: (
        shell("git fetch origin branches/retries", "review")
        and git("review", "show", "FETCH_HEAD:limits.toml") == text
    )
    expect(until(is_there, 60), (ROOT / "log").read_text()[-2000:])
    return git("review", "log", "-1", "--format=%(trailers:key=Ogv-State,valueonly)", "FETCH_HEAD")


does(host), until(lambda: is_listening(9418), 30), does(agent)
does("git clone --filter=blob:none git://127.0.0.1/shop.git review")
cli("reject", "retries", "-m", "Too many", "--state", fetches("retries = 5"))
does(
    "echo 'retries = 4' >limits.toml && git commit -qa --amend --no-edit && git push --force-with-lease origin HEAD:retries",
    "work",
    **fixer,
)
cli("approve", "retries", "--state", fetches("retries = 4"))
cli("queue", "--once", "--as", "unit", "--", "grep", "-q", "4", "limits.toml")

has_landed = lambda: (
    shell("git pull --rebase", "work")
    and git("work", "rev-parse", "HEAD") == git("work", "rev-parse", "origin/main")
)
expect(
    until(has_landed, 60) and until(lambda: not git("review", "ls-remote", "origin", "refs/branches/*"), 60)
)
blame = git("work", "blame", "limits.toml")
verdict(
    tree(ada) == {"limits.toml": "retries = 4\n"} and "(fixer " in blame and "retries = 4" in blame, blame
)
