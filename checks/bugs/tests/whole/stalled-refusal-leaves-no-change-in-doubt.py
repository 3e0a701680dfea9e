"""A change that nobody has published ends, although one witness cannot save its refusal.

Writes pile up on west's stalled disk just before east asks it to publish Ada's conditional change.
Bob edits another file while east waits for west.

Wrong: north finds the condition failed, and declines. The attempt cannot be voided until west's `Refuse` is saved.
Right: Ada has an outcome, `latest` is complete, and a backup and a rival work.
CONTROL=1 ends the stall after Bob's edit.
"""

from stalled import *

caller = Http(c, "cy", first)
posts = [{"operations": caller.draft(create=[{"path": f"stuck{n}", "text": "text\n"}])} for n in range(8)]
before, stall, landing = sealed("east-1"), stall_the_first(), begin_to_land()
until(lambda: sealed("east-1") > before or not landing.is_alive(), 60, 0.01)
for post in posts:
    threading.Thread(target=caller, args=("operations", post), daemon=True).start()
    time.sleep(0.02)
time.sleep(0.8)
fail_the_condition()
CONTROL and stall.terminate()
judge(landing)
