# A key file that was saved another way landed

Area: Keys

**Found by** a tester, with a comment above the key, a comma too many, a fence, and UTF-16.

**Cause.** The check asked whether ogv would load the whole file, which is far more than a thief needs.

**Fix.** It looks for 64 digits just after the word `secret`, and for the public key that they give within 8 KiB. So quoting, order and the size of the file do not matter. Base64 is known by the encoded name of the first field.
Published test vectors are such pairs too, and refusing those would stop the import of cryptographic code. So a pair is ogv's only beside its `format`. Without that, it counts as a plain secret, which can be named.

**Test.** `checks/bugs/tests/keys/key-file-in-another-form-is-refused-in-every-way.py` and `land-refuses-a-key-file-that-was-saved-another-way.py`.

**Cost.** Four searches for a word in each text of over 128 bytes. A secret with no public key beside it cannot be told from any hash, and lands.
