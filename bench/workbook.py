"""Writes a workbook as wide as an RVTools export, 18 VMs to a host. Usage: workbook.py FILE VMS"""
import sys
import zipfile

SPACE = "http://schemas.openxmlformats.org"
MAIN = f'xmlns="{SPACE}/spreadsheetml/2006/main"'
RELATION = f"{SPACE}/officeDocument/2006/relationships"
TYPE = "application/vnd.openxmlformats-officedocument.spreadsheetml"
COLUMNS = 90


def sheet(rows: list[list[str | int]], strings: dict[str, int]) -> str:
    def cell(column: int, row: int, value: str | int) -> str:
        at = f"{chr(64 + column // 26) * (column > 25)}{chr(65 + column % 26)}{row}"
        if isinstance(value, int):
            return f'<c r="{at}"><v>{value}</v></c>'
        return f'<c r="{at}" t="s"><v>{strings.setdefault(value, len(strings))}</v></c>'

    lines = []
    for number, row in enumerate(rows, 1):
        padded = row + [f"other {column} {number % 50}" for column in range(len(row), COLUMNS)]
        lines.append(f'<row r="{number}">{"".join(cell(i, number, value) for i, value in enumerate(padded))}</row>')
    return f'<worksheet {MAIN}><sheetData>{"".join(lines)}</sheetData></worksheet>'


def relations(*targets: tuple[str, str]) -> str:
    listed = "".join(f'<Relationship Id="r{i}" Type="{RELATION}/{kind}" Target="{target}"/>'
                     for i, (kind, target) in enumerate(targets))
    return f'<Relationships xmlns="{SPACE}/package/2006/relationships">{listed}</Relationships>'


def write(file: str, vms: int) -> None:
    hosts = (vms + 17) // 18
    tables: dict[str, list[list[str | int]]] = {
        "vInfo": [["VM", "Powerstate", "CPUs", "Memory", "Host"],
                  *([f"vm-{i}", "poweredOn", 2, 8192, f"old-{i % hosts}"] for i in range(vms))],
        "vHost": [["Host", "# Cores", "# Memory"],
                  *([f"{hall}-{i}", 64, 262144] for hall in ("old", "new") for i in range(hosts))]}
    strings: dict[str, int] = {}
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED) as book:
        for name, rows in tables.items():
            book.writestr(f"xl/{name}.xml", sheet(rows, strings))
        texts = "".join(f"<si><t>{text}</t></si>" for text in strings)
        book.writestr("xl/sharedStrings.xml", f"<sst {MAIN}>{texts}</sst>")
        sheets = "".join(f'<sheet name="{name}" sheetId="{i + 1}" r:id="r{i}"/>' for i, name in enumerate(tables))
        book.writestr("xl/workbook.xml", f'<workbook {MAIN} xmlns:r="{RELATION}"><sheets>{sheets}</sheets></workbook>')
        book.writestr("xl/_rels/workbook.xml.rels", relations(*(("worksheet", f"{name}.xml") for name in tables)))
        book.writestr("_rels/.rels", relations(("officeDocument", "xl/workbook.xml")))
        book.writestr("[Content_Types].xml", f'<Types xmlns="{SPACE}/package/2006/content-types">'
                      f'<Override PartName="/xl/workbook.xml" ContentType="{TYPE}.sheet.main+xml"/>'
                      f'<Override PartName="/xl/sharedStrings.xml" ContentType="{TYPE}.sharedStrings+xml"/></Types>')


if __name__ == "__main__":
    write(sys.argv[1], int(sys.argv[2]))
