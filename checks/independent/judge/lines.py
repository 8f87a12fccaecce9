"""Works out, from docs/reference/rules.md, what a transaction's lines demand. It knows the forms that the workload uses."""

import ast
import functools
import math
import operator
import re
from fractions import Fraction

LINE = re.compile(r'(rd|get|put|none|hold|release) (\S+) \("(\w+)"(?:, (.*))?\)(?: for (\d+)ms)?(?: as (\S+))?( under holds)?')
ALARM = re.compile(r'alarm "(\w+)", (.*)')
VARIABLE = re.compile(r"\?(\w+)(.*)")
OPERATORS = {
    ast.Add: operator.add, ast.Sub: operator.sub, ast.Mult: operator.mul, ast.Div: Fraction,
    ast.Lt: operator.lt, ast.LtE: operator.le, ast.Gt: operator.gt, ast.GtE: operator.ge, ast.Eq: operator.eq,
}


def objection(lines, ops):
    """Why these (stage, op, item)s are not what the lines ask for, or None."""
    if "else" not in lines:
        return _objection(lines, ops)
    test, fork = next(n for n, line in enumerate(lines) if line.startswith("if ")), lines.index("else")
    only_read = [re.sub("^get ", "rd ", line) for line in lines[1:test]]
    other_way = [lines[0], *only_read, lines[test].replace("if", "unless", 1), *lines[fork + 1 :]]
    problems = _objection(lines[:fork], ops), _objection(other_way, ops)
    return "in `do`, {}; in `else`, {}".format(*problems) if all(problems) else None


def _objection(lines, ops):
    variables, remaining, stage = {}, iter(ops), 0
    for line in lines:
        word, _, rest = line.partition(" ")
        if word == "then":
            stage += 1
        elif word in ("if", "unless"):
            if _evaluate(rest, variables) != (word == "if"):
                return f"`if {rest}` is {word != 'if'}"
        else:
            for verb, bag, name, field in _steps(line):
                at, op, item = next(remaining, (0, None, ()))
                if (at, op) != (stage, verb) or item[0] != bag or not _fits(verb, name, field, item, variables):
                    return f"`{line}` became {op} {item} in stage {at}"
    return "it has more ops than lines" if next(remaining, None) else None


def _steps(line):
    """(verb, bag, name, field) for each op of a line. The bag of a `set` is never empty here."""
    if alarm := ALARM.fullmatch(line):
        return [("alarm", "alarms", *alarm.groups())]
    if line.startswith("set "):
        _, bag, name, _ = put = _steps("put" + line[3:])[0]
        return [("get", bag, name, "?replaced"), put]
    return [LINE.fullmatch(line).groups()[:4]]


def absences(lines):
    """(bag, name) for each `none` line."""
    return [LINE.fullmatch(line).group(2, 3) for line in lines if line.startswith("none ")]


def _fits(verb, name, field, item, variables):
    if verb in ("none", "release"):
        return True
    if len(item) != 3 or item[1] != name:
        return False
    pattern = verb in ("rd", "get") and VARIABLE.fullmatch(field)
    if not pattern:
        return item[2] == _evaluate(field, variables)
    return variables.setdefault(pattern[1], item[2]) == item[2] and (not pattern[2] or _evaluate(field, variables))


def _evaluate(text, variables):
    return _value(_parse(text), variables)


@functools.lru_cache(maxsize=1024)
def _parse(text):
    return ast.parse(text.replace("?", "").replace(" = ", " == "), mode="eval").body


def _value(node, variables):
    match node:
        case ast.Constant(value):
            return value
        case ast.Name(name):
            return variables[name]
        case ast.UnaryOp(ast.USub(), operand):
            return -_value(operand, variables)
        case ast.BinOp(left, op, right) | ast.Compare(left, [op], [right]):
            return OPERATORS[type(op)](_value(left, variables), _value(right, variables))
        case ast.Call(ast.Name("round"), [operand]):
            value = _value(operand, variables)
            return math.floor(abs(value) + Fraction(1, 2)) * (-1 if value < 0 else 1)
    raise ValueError(f"cannot work out {ast.unparse(node)}")
