"""moto's server, which here keeps each object's bytes at hand.

Left to itself it reads a whole object for each request, one at a time. On a busy host, the last of sixty requests for
small ranges then waits over 10 s, and a worker rightly takes the store for silent and reads again.
"""

from moto.s3.models import FakeKey
from moto.server import main

stored = FakeKey.value


def store(key, value):
    stored.fset(key, value)
    key.bytes_at_hand = value.encode() if isinstance(value, str) else value


if __name__ == "__main__":
    FakeKey.value = property(lambda key: key.bytes_at_hand, store)
    main()
