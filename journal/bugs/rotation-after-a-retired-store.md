# A rotation failed on every server once a store had been retired

**Found by** a model tester, who followed the manual's steps for both.

**Cause.** A server's parcel was sealed with its pair keys as the site file now gave them, and opened with all that the server held, the retired store's too.

**Fix.** The parcel names the keys that seal it. A relay could then name only its own, so the server insists on all its relays' keys and at least one store's.

**Cost.** A field in format 6. To forge a parcel now takes the keys of a server's relays and of one store, where it took those of every store.

**Test.** `tests/daemons/test_rotation.py::test_a_parcel_needs_no_key_of_a_retired_store_but_all_others`.
