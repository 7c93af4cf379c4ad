"""What a bad disk does to a node's files."""


def damage(files, random):
    """Flips bits in, cuts short or overwrites part of every file."""
    for file in files:
        try:
            content = bytearray(file.read_bytes())
        except FileNotFoundError:
            # A node that is frozen still ends the calls that it has begun, such as a removal.
            continue
        # etcd's files end in zeros that it has not used yet.
        if not (used := len(content.rstrip(b"\0"))):
            continue
        how, at = random.choice(["flip", "flip", "cut", "overwrite"]), random.randrange(used)
        if how == "flip":
            for at in random.choices(range(used), k=1 + used // 20_000):
                content[at] ^= 1 << random.randrange(8)
        elif how == "cut":
            del content[at:]
        else:
            content[at : at + 512] = random.randbytes(len(content[at : at + 512]))
        file.write_bytes(content)
