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
