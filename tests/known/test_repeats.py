from tests.control.requests.test_calls import SECRET, Site
from tests.known.marks import known, require
from wattlease.model import api


@known("a repeat is answered from the state, in which the secret has been used")
def test_a_repeat_of_a_tokens_creation_is_no_error_though_the_token_has_been_revoked():
    site, create = Site(), api.CreateToken("ann", "read", SECRET)
    call = site.new_call()
    require(not isinstance(site.copy(create, call), api.Problem), "it was not created")
    site.do(api.RevokeToken("ann"))
    assert not isinstance(site.copy(create, call), api.Problem)


@known("a repeat is answered from the state, which has a later revision")
def test_a_repeat_of_a_site_change_is_no_error_though_another_has_followed():
    site = Site()
    change, call = site.changed_site(0, storage_gb_per_s=66.0), site.new_call()
    require(not isinstance(site.copy(change, call), api.Problem), "it was not applied")
    site.do(site.changed_site(1, storage_gb_per_s=77.0))
    assert not isinstance(site.copy(change, call), api.Problem)
