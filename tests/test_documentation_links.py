"""Every relative link of the manual leads to an existing file and heading."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAGE_PATTERNS = ("*.md", "docs/**/*.md", "contributing/*.md", "examples/*/README.md")


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)$", read_prose(path), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(path):
    broken_links = []
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path)):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_manual_has_no_broken_link():
    paths = [path for pattern in PAGE_PATTERNS for path in ROOT.glob(pattern)]
    broken_links = [
        f"{path.relative_to(ROOT)}: {link}" for path in paths for link in list_broken_links(path)
    ]

    assert paths
    assert broken_links == []


def test_missing_file_and_missing_heading_are_found(tmp_path):
    (path := tmp_path / "page.md").write_text("# A `title`\n[1](#a-title) [2](#other) [3](lost.md)")

    assert list_broken_links(path) == ["#other", "lost.md"]
