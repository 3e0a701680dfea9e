# `latest` lacks a change beside two very slow disks

Area: Whole changes

**Found by** a tester of the store's fixes. With syncs of over 2 s on two seats, a complete `latest` lacked an acknowledged change for a round trip. Before the fix for slow disks, no such change landed. This is still open.

**Cause,** as read from the code. A seat stops waiting for a stalled `Publish`, and doubts it only while another seat is out of reach.

**Fix.** None was tried. While a seat is stalled and publishing, only every seat's answer should count as current.

**Test.** `checks/bugs/tests/whole/latest-has-a-landed-change-beside-two-very-slow-disks.py`.
