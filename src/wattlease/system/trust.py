"""How the certificates of other people's servers are checked, on every version of Python."""

import ssl


def trust_as_given(context: ssl.SSLContext) -> ssl.SSLContext:
    """Any authority that the operator lists is trusted, though it is itself below a root.

    Python 3.13 turns that on, and also strict checks that the certificates of many devices fail.
    """
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context
