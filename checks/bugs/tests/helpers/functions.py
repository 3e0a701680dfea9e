"""Files of Rust functions that end alike, told by their names."""


def function(name):
    """One whose name starts with `_` has no `Ok(())`."""
    return f"fn {name}() {{\n    {name}_step()?;\n" + "    Ok(())\n" * (name[0] != "_") + "}\n"


def code(names):
    return "\n".join(map(function, names.split()))


def is_whole(text):
    """Whether it is nothing but whole functions, each as its author wrote it."""
    names = [line[3:].split("(")[0] for line in text.splitlines() if line.startswith("fn ")]
    return text.split() == code(" ".join(names)).split()
