"""CSV files with a huge line. Each is `t.csv`."""


def write(root, line):
    (root / "t.csv").write_bytes(b"x,y\n" + b"1,a\n" * 300_000 + line + b"\n" + b"1,a\n" * 300_000)


def huge_field(root):
    write(root, b"1," + b"a" * (65 << 20))


def millions_of_commas(root):
    write(root, b"," * (40 << 20))


def without_line_breaks(root):
    """After its first lines it is a hole, so it takes no room on disk."""
    with open(root / "t.csv", "wb") as file:
        file.write(b"x\n1\n")
        file.truncate(1 << 30)
