"""The links between Markdown pages."""

import re


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def anchors(page):
    return [re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in re.findall(r"^#+ (.*)", prose(page).lower(), re.M)]


def pages_under(root):
    return [page for page in root.rglob("*.md") if not {"node_modules", "target"} & set(page.relative_to(root).parts)]


def broken_links(pages):
    """Lists each link of these pages whose file or heading does not exist."""
    broken = []
    for page in pages:
        for target, anchor in re.findall(r"]\((?!http)([^)#]*)#?([^)]*)\)", prose(page)):
            linked = page.parent / target if target else page
            if not linked.exists() or anchor and anchor not in anchors(linked):
                broken.append(f"{page}: {target}#{anchor}")
    return broken
