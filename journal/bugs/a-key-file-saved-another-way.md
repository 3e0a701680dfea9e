# A key file that was saved another way landed

Area: Keys

**Found by** a tester, with a comment above the key, a comma too many, a fence, and UTF-16.

**Cause.** The check asked whether ogv would load the whole file, which is far more than a thief needs.

**Fix.** It looks for 64 digits just after the word `secret`, and for the public key that they give within 8 KiB. So quoting, order and the size of the file do not matter. Base64 is known by the encoded names of the fields, at each of the three offsets: with one name at one offset, a CRLF or a comment hid the key. A large binary is searched in pieces before any of it is sent.
Published test vectors are such pairs too, and refusing those would stop the import of cryptographic code. So a pair is ogv's only beside its field `format`. The mere word near a 1 would not do, as `format!("{}", key1)` has that. Without that, it counts as a plain secret, which can be named.

**Test.** `checks/bugs/tests/keys/key-file-in-another-form-is-refused-in-every-way.py`, `key-file-in-a-large-binary-or-in-base64-is-refused.py` and `land-refuses-a-key-file-that-was-saved-another-way.py`.

**Cost.** Two searches in each file of over 128 bytes, and one more reading of a large binary. A secret with no public key beside it cannot be told from any hash, and lands.
