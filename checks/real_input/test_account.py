from collections import Counter

from .account import Account


def test_it_names_what_is_lost_doubled_or_never_saved():
    account = Account(["old", "twin", "twin", "removed"])
    account.saved |= {"new", "dropped"}
    account.given_up |= {"removed", "dropped"}
    right, wrong = Counter(["old", "twin", "twin", "new"]), Counter(["old", "old", "twin", "refused"])
    assert account.lost(right) == account.doubled(right) == []
    assert account.lost(wrong) == ["new", "twin"]
    assert account.doubled(wrong) == ["old", "refused"]
