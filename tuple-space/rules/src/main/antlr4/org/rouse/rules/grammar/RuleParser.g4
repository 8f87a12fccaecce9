// Text is read one statement at a time, so that a mistake costs only its own line. Which statement may follow which
// is checked by RuleFileReader.
parser grammar RuleParser;

options { tokenVocab = RuleLexer; }

statement
    : BAG NAME loops? (HOLDS tuple (COMMA tuple)*)?  # bagStatement
    | RULE NAME loops?                               # ruleStatement
    | NEVER NAME loops?                              # neverStatement
    | OUTPUT pattern where?                          # outputStatement
    | (EXEMPT | BINDS) NAME (COMMA NAME)*            # choiceStatement
    | PRIORITY WORD                                  # priorityStatement
    | DEADLINE duration                              # deadlineStatement
    | AT_MOST duration                               # restStatement
    | ACROSS                                         # acrossStatement
    | WHEN (FOR duration)?                           # whenStatement
    | DO                                             # doStatement
    | ELSE                                           # elseStatement
    | END                                            # endStatement
    | line where?                                    # lineStatement
    ;

loops    : FOR loop (COMMA loop)*;
loop     : kind=NAME? variable=NAME IN glob=NAME where?;
where    : WHERE labelled (AND labelled)*;
labelled : heading=(LABEL | STRING) RELATION text=(LABEL | STRING);
duration : DURATION;
owner    : AS NAME;
under    : UNDER HOLDS;
tuple    : OPEN literal (COMMA literal)* CLOSE;

line
    : verb=(RD | GET | NONE | OR | DROP) bag=(NAME | ANY_OF | ALL_OF) pattern  # seekLine
    | PUT NAME OPEN sum (COMMA sum)* CLOSE under?    # putLine
    | SET NAME OPEN sum (COMMA sum)* CLOSE           # setLine
    | HOLD NAME OPEN sum COMMA sum CLOSE (FOR duration owner? | owner (FOR duration)?)? under?  # holdLine
    | RELEASE NAME OPEN sum CLOSE owner?             # releaseLine
    | ALARM sum (COMMA sum)*                         # alarmLine
    | THEN                                           # thenLine
    | IF sum RELATION sum                            # ifLine
    ;

pattern : OPEN field (COMMA field)* CLOSE;
field   : literal | ANY | VARIABLE test? | test;
test    : RELATION literal | IN number RANGE number;
literal : STRING | TRUTH | number;
number  : MINUS? NUMBER;

sum     : product (operators+=(PLUS | MINUS) product)*;
product : factor (operators+=(TIMES | OVER) factor)*;
factor
    : STRING
    | TRUTH
    | NUMBER
    | VARIABLE
    | MINUS factor
    | OPEN sum CLOSE
    | FUNCTION OPEN sum (COMMA sum)* CLOSE
    ;
