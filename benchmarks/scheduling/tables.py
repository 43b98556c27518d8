"""Markdown tables that are printed a row at a time."""


def print_row(row: dict[str, str], *, has_header: bool) -> None:
    if has_header:
        print("|", " | ".join(row), "|\n|" + " --- |" * len(row))
    print("|", " | ".join(row.values()), "|", flush=True)
