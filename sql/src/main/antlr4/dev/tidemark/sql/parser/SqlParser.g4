// The subset of PostgreSQL's syntax that Tidemark executes. UnsupportedSyntax names the rest.
// The grammar needs only a few tokens of lookahead, because StatementSplitter marks each
// parenthesis that opens a query as OPEN_QUERY.
parser grammar SqlParser;

options { tokenVocab = SqlLexer; superClass = DepthLimitedParser; }

root: (dataStatement | definition | sessionCommand) EOF;

dataStatement
    : plannable                                                                       # plainStatement
    | EXPLAIN ('(' option (',' option)* ')' | analyze=(ANALYZE | ANALYSE)? VERBOSE?) plannable  # explain
    | COPY (qualifiedName nameList? | subquery) direction=(FROM | TO)
        (stream=(STDIN | STDOUT) | PROGRAM? STRING)
        WITH? ('(' option (',' option)* ')' | legacyCopyOption*)                      # copy
    | TRUNCATE TABLE? ONLY? qualifiedName (',' qualifiedName)* ((CONTINUE | RESTART) IDENTITY)?
        (CASCADE | RESTRICT)?                                                         # truncate
    | SET CONSTRAINTS (ALL | qualifiedName (',' qualifiedName)*) (DEFERRED | IMMEDIATE)  # setConstraints
    | SUBSCRIBE TO? (qualifiedName | subquery) (WITH '(' option (',' option)* ')')?
        (AS OF asOf=operand)? (UP TO upTo=operand)?                                   # subscribe
    | DECLARE identifier BINARY? (NO? SCROLL)? CURSOR ((WITH | WITHOUT) HOLD)? FOR query  # declare
    ;

plannable: with? (queryTail (AS OF asOf=operand)? | write);
write: insert | update | delete | merge;

withOptions: WITH '(' option (',' option)* ')';
option: (namespace=label '.')? name=label '='? (optionValue | '(' identifier (',' identifier)* ')' | star='*')?;
optionValue: STRING | ('+' | '-')? (INTEGER | DECIMAL) | identifier | TRUE | FALSE | ON | BINARY;
legacyCopyOption: flag=(BINARY | CSV | HEADER) | name=(DELIMITER | NULL | QUOTE | ESCAPE | ENCODING) AS? STRING;

insert
    : INSERT INTO qualifiedName (AS identifier)? nameList? (OVERRIDING SYSTEM VALUE)?
        (DEFAULT VALUES | query (AS OF asOf=operand)?) onConflict? returning?
    ;
onConflict
    : ON CONFLICT (conflictTarget | ON CONSTRAINT identifier)?
        DO (NOTHING | UPDATE SET assignment (',' assignment)* where?)
    ;
conflictTarget: '(' indexItem (',' indexItem)* ')' where?;
update: UPDATE ONLY? qualifiedName (AS? identifier)? SET assignment (',' assignment)* (FROM fromList)? where? returning?;
delete: DELETE FROM ONLY? qualifiedName (AS? identifier)? (USING fromList)? where? returning?;
merge: MERGE INTO ONLY? qualifiedName (AS? identifier)? USING fromItem ON expression mergeClause+ returning?;
mergeClause
    : WHEN (MATCHED | NOT MATCHED BY SOURCE) (AND expression)? THEN (action=UPDATE SET assignment (',' assignment)* | action=DELETE | DO NOTHING)
    | WHEN NOT MATCHED (BY TARGET)? (AND expression)? THEN
        (action=INSERT nameList? (OVERRIDING SYSTEM VALUE)? (DEFAULT VALUES | VALUES '(' expressionList ')') | DO NOTHING)
    ;
assignment: (identifier | nameList) '=' expression;
returning: RETURNING selectList;

definition
    : CREATE UNLOGGED? TABLE ifNotExists? qualifiedName '(' tableElement (',' tableElement)* ')'
        withOptions?                                                                  # createTable
    | CREATE UNLOGGED? TABLE ifNotExists? qualifiedName nameList? withOptions?
        AS query (WITH NO? DATA)?                                                     # createTableAs
    | CREATE UNIQUE? INDEX CONCURRENTLY? (ifNotExists? name=identifier)? ON ONLY? qualifiedName
        (USING method=identifier)? '(' indexItem (',' indexItem)* ')'
        (INCLUDE nameList)? withOptions? where?                                       # createIndex
    | CREATE (OR REPLACE)? MATERIALIZED? VIEW ifNotExists? qualifiedName nameList? withOptions?
        AS query (WITH NO? DATA)?                                                     # createView
    | CREATE UNLOGGED? SEQUENCE ifNotExists? qualifiedName sequenceOption*            # createSequence
    | ALTER SEQUENCE ifExists? qualifiedName sequenceOption+                          # alterSequence
    | ALTER (SEQUENCE | INDEX) ifExists? qualifiedName RENAME TO identifier           # renameRelation
    | DROP (TABLE | INDEX CONCURRENTLY? | MATERIALIZED? VIEW | SEQUENCE) ifExists?
        qualifiedName (',' qualifiedName)* (CASCADE | RESTRICT)?                      # drop
    | ALTER TABLE ifExists? ONLY? qualifiedName alteration (',' alteration)*          # alterTable
    | CREATE (USER | ROLE) identifier WITH? userOption*                               # createUser
    | ALTER (USER | ROLE) identifier (SET settingAssignment | RESET qualifiedName | WITH? userOption+)  # alterUser
    | DROP (USER | ROLE) ifExists? identifier                                         # dropUser
    | (GRANT privilegeList ON grantTarget TO | REVOKE privilegeList ON grantTarget FROM)
        identifier (',' identifier)* (CASCADE | RESTRICT)?                            # grantPrivileges
    | (GRANT privilegeList TO | REVOKE privilegeList FROM) identifier (',' identifier)*  # grantRoles
    | ALTER SYSTEM (SET settingAssignment | RESET qualifiedName)                      # alterSystem
    | publicationStatement                                                            # publicationDefinition
    | typeStatement                                                                   # typeDefinition
    | COMMENT ON ((TABLE | COLUMN | INDEX | MATERIALIZED? VIEW | SEQUENCE | TYPE | DOMAIN) | CONSTRAINT identifier ON DOMAIN?)
        qualifiedName IS (STRING | NULL)                                              # comment
    ;

typeStatement
    : CREATE TYPE qualifiedName AS ENUM '(' (STRING (',' STRING)*)? ')'               # createEnum
    | CREATE DOMAIN qualifiedName AS? typeName columnConstraint*                      # createDomain
    | ALTER TYPE qualifiedName ADD VALUE ifNotExists? STRING ((BEFORE | AFTER) STRING)?  # addLabel
    | ALTER TYPE qualifiedName RENAME TO identifier                                   # renameType
    | DROP (TYPE | DOMAIN) ifExists? qualifiedName (',' qualifiedName)* (CASCADE | RESTRICT)?  # dropTypes
    ;

publicationStatement
    : CREATE PUBLICATION identifier (FOR (ALL TABLES | publishedTables))? withOptions?
    | ALTER PUBLICATION identifier ((ADD | SET | DROP) publishedTables withOptions? | SET '(' option (',' option)* ')')
    | DROP PUBLICATION ifExists? identifier (',' identifier)* (CASCADE | RESTRICT)?
    ;
publishedTables: TABLE publishedTable (',' TABLE? publishedTable)*;
publishedTable: ONLY? qualifiedName nameList? where?;

privilegeList: ALL PRIVILEGES? | privilege (',' privilege)*;
privilege: SELECT | identifier;
grantTarget
    : (TABLE | SEQUENCE)? qualifiedName (',' qualifiedName)*
    | (ALL (TABLES | SEQUENCES) IN SCHEMA | SCHEMA | DATABASE) identifier
    ;
indexItem: expression operatorClass=IDENTIFIER? (ASC | DESC)? (NULLS (FIRST | LAST))?;
tableElement: tableConstraint | columnDefinition;
columnDefinition: identifier typeName columnConstraint*;
columnConstraint
    : (CONSTRAINT identifier)?
        ( NOT? NULL
        | DEFAULT operand
        | PRIMARY KEY
        | UNIQUE
        | reference
        | CHECK '(' expression ')'
        | identity
        | GENERATED ALWAYS AS '(' generation=expression ')' (STORED | VIRTUAL)?
        )
    ;
identity: GENERATED (ALWAYS | BY DEFAULT) AS IDENTITY ('(' sequenceOption+ ')')?;
sequenceOption
    : (START WITH? | INCREMENT BY? | CACHE | MINVALUE | MAXVALUE) signedInteger
    | RESTART (WITH? signedInteger)?
    | NO (MINVALUE | MAXVALUE | CYCLE)
    | CYCLE
    | AS typeName
    | (OWNED BY | SEQUENCE IDENTIFIER) qualifiedName
    ;
signedInteger: '-'? INTEGER;
tableConstraint
    : (CONSTRAINT name=identifier)? ((PRIMARY KEY | UNIQUE) nameList withOptions? | CHECK '(' expression ')' | NOT NULL column=identifier
        | FOREIGN KEY nameList reference (NOT VALID)?)
    ;
reference: REFERENCES qualifiedName nameList? (MATCH (SIMPLE | FULL))? referentialAction* deferral*;
referentialAction: ON event=(DELETE | UPDATE) (NO ACTION | RESTRICT | CASCADE | SET (NULL | DEFAULT) nameList?);
deferral: NOT? DEFERRABLE | INITIALLY (DEFERRED | IMMEDIATE);
alteration
    : ADD tableConstraint                                                             # addConstraint
    | ADD COLUMN? ifNotExists? columnDefinition                                       # addColumn
    | DROP CONSTRAINT ifExists? identifier (CASCADE | RESTRICT)?                      # dropConstraint
    | VALIDATE CONSTRAINT identifier                                                  # validateConstraint
    | DROP COLUMN? ifExists? identifier (CASCADE | RESTRICT)?                         # dropColumn
    | ALTER COLUMN? identifier (SET DATA)? TYPE typeName (USING expression)?          # setType
    | ALTER COLUMN? identifier RESTART (WITH? signedInteger)?                         # restartIdentity
    | ALTER COLUMN? identifier SET CACHE signedInteger                                # setCache
    | ALTER COLUMN? identifier ADD identity                                           # addIdentity
    | ALTER COLUMN? identifier DROP IDENTITY ifExists?                                # dropIdentity
    | ALTER COLUMN? identifier (SET DEFAULT expression | DROP DEFAULT)                # setDefault
    | ALTER COLUMN? identifier (SET | DROP) NOT NULL                                  # setNotNull
    | REPLICA IDENTITY (DEFAULT | FULL | NOTHING | USING INDEX identifier)            # setReplicaIdentity
    | RENAME CONSTRAINT oldName=identifier TO newName=identifier                      # renameConstraint
    | RENAME (COLUMN? column=identifier)? TO newName=identifier                       # rename
    ;
userOption: ENCRYPTED? PASSWORD (STRING | NULL) | READ (ONLY | WRITE) | ADMINISTRATOR | SUPERUSER | RESTRICTED | login=(LOGIN | NOLOGIN)
    | replication=(REPLICATION | NOREPLICATION);
ifExists: IF EXISTS;
ifNotExists: IF NOT EXISTS;

sessionCommand
    : (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionModes              # begin
    | (COMMIT | END) (WORK | TRANSACTION)? (AND NO? CHAIN)?                           # commit
    | (ROLLBACK | ABORT) (WORK | TRANSACTION)? (AND NO? CHAIN | TO SAVEPOINT? identifier)?  # rollback
    | SAVEPOINT identifier                                                            # savepoint
    | RELEASE SAVEPOINT? identifier                                                   # release
    | SET TRANSACTION SNAPSHOT STRING                                                 # setSnapshot
    | SET (SESSION CHARACTERISTICS AS | SESSION | LOCAL)? TRANSACTION transactionModes  # setTransaction
    | SET (SESSION | local=LOCAL)? (TIME ZONE timeZone | NAMES STRING | settingAssignment)  # set
    | SET (SESSION | local=LOCAL)? ROLE (identifier | STRING)                         # setRole
    | ALTER (TABLE | SEQUENCE | MATERIALIZED? VIEW | TYPE | DOMAIN | PUBLICATION | SCHEMA) qualifiedName
        OWNER TO (identifier | CURRENT_USER | SESSION_USER | CURRENT_ROLE)            # setOwner
    | RESET settingName                                                               # reset
    | SHOW settingName                                                                # show
    | PREPARE identifier ('(' typeName (',' typeName)* ')')? AS plannable             # prepare
    | EXECUTE identifier ('(' expressionList ')')?                                    # execute
    | DEALLOCATE PREPARE? (ALL | identifier)                                          # deallocate
    | DISCARD (ALL | identifier)                                                      # discard
    | FETCH (NEXT | FORWARD | FORWARD? (INTEGER | ALL))? (FROM | IN)? identifier      # fetch
    | CLOSE (ALL | identifier)                                                        # close
    | UNLISTEN ('*' | identifier)                                                     # unlisten
    | (VACUUM FULL? VERBOSE? ANALYZE? | (ANALYZE | ANALYSE) VERBOSE?) ('(' option (',' option)* ')')?
        (qualifiedName (',' qualifiedName)*)?                                         # vacuum
    | REFRESH MATERIALIZED VIEW CONCURRENTLY? qualifiedName (WITH DATA)?              # refresh
    ;
timeZone: DEFAULT | LOCAL | INTERVAL STRING (HOUR TO MINUTE)? | optionValue;
transactionModes: (transactionMode (','? transactionMode)*)?;
transactionMode: ISOLATION LEVEL isolationLevel | READ (ONLY | WRITE) | NOT? DEFERRABLE;
isolationLevel: SERIALIZABLE | REPEATABLE READ | READ (COMMITTED | UNCOMMITTED);
settingAssignment: qualifiedName (TO | '=') (DEFAULT | optionValue (',' optionValue)*);
settingName: ALL | TIME ZONE | TRANSACTION ISOLATION LEVEL | SESSION AUTHORIZATION | qualifiedName;

query: with? queryTail;
with: WITH commonTable (',' commonTable)*;
commonTable: identifier nameList? AS (NOT? MATERIALIZED)? (subquery | '(' write ')');
queryTail: queryTerm (setOperator queryTerm)* orderBy? (limit | offset | locking)*;
setOperator: kind=(UNION | INTERSECT | EXCEPT) (ALL | DISTINCT)?;
queryTerm
    : SELECT (ALL | DISTINCT (ON '(' distinctOn=expressionList ')')?)? selectList? (FROM fromList)? where?
        (GROUP BY groupingItem (',' groupingItem)*)? (HAVING having=expression)?
        (WINDOW namedWindow (',' namedWindow)*)?                                      # select
    | VALUES '(' expressionList ')' (',' '(' expressionList ')')*                     # values
    | TABLE qualifiedName                                                             # tableQuery
    | ('(' | OPEN_QUERY) query ')'                                                    # nestedQuery
    ;
groupingItem: '(' ')' | GROUPING SETS '(' groupingItem (',' groupingItem)* ')' | expression;
subquery: OPEN_QUERY query ')';
selectList: selectItem (',' selectItem)*;
selectItem: (qualifiedName '.')? star='*' | expression (AS label | identifier)?;
where: WHERE expression;
orderBy: ORDER BY sortItem (',' sortItem)*;
sortItem: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;
limit: LIMIT (ALL | expression) | FETCH (FIRST | NEXT) expression? (ROW | ROWS) ONLY;
offset: OFFSET expression (ROW | ROWS)?;
locking: FOR ((NO KEY)? UPDATE | KEY? SHARE) (OF identifier (',' identifier)*)? (NOWAIT | SKIP_ LOCKED)?;

fromList: fromItem (',' fromItem)*;
fromItem: fromPrimary join*;
join
    : CROSS JOIN fromPrimary
    | NATURAL joinKind? JOIN fromPrimary
    | joinKind? JOIN fromItem (ON expression | USING nameList)
    ;
joinKind: INNER | (LEFT | RIGHT | FULL) OUTER?;
fromPrimary
    : LATERAL? functionName '(' expressionList? ')' (WITH ORDINALITY)?
      (alias | columnDefinitionList)?                                                 # functionSource
    | ONLY? qualifiedName alias?                                                      # tableSource
    | LATERAL? subquery alias?                                                        # querySource
    | '(' fromItem ')' alias?                                                         # nestedSource
    ;
alias: AS? identifier nameList?;
columnDefinitionList
    : (AS relation=identifier? | relation=identifier) '(' names+=identifier typeName (',' names+=identifier typeName)* ')'
    ;

expression
    : operand                                                                         # plainExpression
    | expression NOT? BETWEEN SYMMETRIC? lower=operand AND upper=operand              # between
    | expression NOT? IN (subquery | '(' expressionList ')')                          # in
    | expression NOT? (LIKE | ILIKE | SIMILAR TO) pattern=operand (ESCAPE escape=operand)?  # like
    | left=expression operator=('=' | '<>' | '<' | '<=' | '>' | '>=') right=expression  # comparison
    | left=expression IS NOT? DISTINCT FROM right=expression                          # isDistinct
    | expression (IS NOT? test=(NULL | TRUE | FALSE | UNKNOWN) | test=(ISNULL | NOTNULL))  # is
    | NOT expression                                                                  # not
    | left=expression AND right=expression                                            # and
    | left=expression OR right=expression                                             # or
    ;

operand
    : token=(INTEGER | DECIMAL | STRING | PARAMETER | NULL | TRUE | FALSE | DEFAULT)  # literal
    | INTERVAL STRING intervalUnit                                                    # intervalLiteral
    | simpleType STRING                                                               # typedLiteral
    | subquery                                                                        # scalarSubquery
    | '(' expressionList ')' (OVERLAPS '(' otherPeriod=expressionList ')')?           # parenthesized
    | ROW '(' expressionList? ')'                                                     # row
    | EXISTS subquery                                                                 # exists
    | (ANY | SOME | ALL) (subquery | '(' expression ')')                              # quantifier
    | ARRAY ('[' expressionList? ']' | subquery)                                      # array
    | CASE subject=expression? (WHEN conditions+=expression THEN results+=expression)+
        (ELSE otherwise=expression)? END                                              # case
    | CAST '(' expression AS typeName ')'                                             # cast
    | EXTRACT '(' (STRING | identifier) FROM expression ')'                           # extract
    | POSITION '(' needle=operand IN haystack=operand ')'                             # position
    | SUBSTRING '(' expressionList (FROM from=expression)? (FOR length=expression)? ')'  # substring
    | TRIM '(' (BOTH | LEADING | TRAILING)? operands=expressionList? (FROM source=expressionList)? ')'  # trim
    | name=(CURRENT_DATE | CURRENT_TIMESTAMP | LOCALTIMESTAMP | LOCALTIME | CURRENT_USER | SESSION_USER | USER
        | CURRENT_ROLE | CURRENT_CATALOG | CURRENT_SCHEMA) ('(' INTEGER? ')')?        # contextValue
    | functionName '(' (star='*' | (ALL | DISTINCT)? expressionList order=orderBy?)? ')'
        (WITHIN GROUP '(' groupOrder=orderBy ')')? (FILTER '(' where ')')?
        (OVER ('(' window ')' | windowName=identifier))?                              # call
    | qualifiedName                                                                   # column
    | identifier '.' '*'                                                              # wholeRow
    | operand '[' expression ']'                                                      # subscript
    | operand '[' lower=expression? ':' upper=expression? ']'                   # slice
    | operand '::' typeName                                                           # postfixCast
    | operator=('+' | '-') operand                                                    # prefix
    | operand COLLATE qualifiedName                                                   # collate
    | left=operand AT TIME ZONE right=operand                                         # atTimeZone
    | left=operand operator='^' right=operand                                         # binary
    | left=operand operator=('*' | '/' | '%') right=operand                           # binary
    | left=operand operator=('+' | '-') right=operand                                 # binary
    | operator=OPERATOR_SYMBOL operand                                                # prefix
    | left=operand (operator=OPERATOR_SYMBOL | OPERATOR '(' (identifier '.')? operator=. ')') right=operand  # binary
    ;
expressionList: expression (',' expression)*;
namedWindow: identifier AS '(' window ')';
window: name=identifier?? (PARTITION BY expressionList)? orderBy? frame?;
frame: unit=(ROWS | RANGE | GROUPS) (BETWEEN frameEdge AND frameEdge | frameEdge);
frameEdge: UNBOUNDED (PRECEDING | FOLLOWING) | CURRENT ROW | operand (PRECEDING | FOLLOWING);
intervalUnit: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;

typeName: (INTERVAL intervalUnit | simpleType) (array=ARRAY ('[' INTEGER ']')? | array='[' INTEGER? ']')?;
simpleType
    : DOUBLE PRECISION
    | (CHARACTER | CHAR) VARYING typeModifiers?
    | (TIMESTAMP | TIME) typeModifiers? (WITH | WITHOUT) TIME ZONE
    | qualifiedName typeModifiers?
    ;
typeModifiers: '(' INTEGER (',' INTEGER)? ')';

nameList: '(' identifier (',' identifier)* ')';
qualifiedName: identifier ('.' identifier)*;
functionName: identifier ('.' identifier)+ | IDENTIFIER | QUOTED_IDENTIFIER | unreservedKeyword | LEFT | RIGHT;
// Any word, reserved or not; Tokens.getName refuses other tokens.
label: .;
identifier
    : IDENTIFIER | QUOTED_IDENTIFIER | unreservedKeyword
    | EXISTS | EXTRACT | OPERATOR | POSITION | ROW | SUBSTRING | TRIM | VALUES
    ;
unreservedKeyword
    : ABORT | ADD | ADMINISTRATOR | ALTER | ALWAYS | AT | BEGIN | BY | CACHE | CASCADE | CHAIN | CHAR | CHARACTER
    | CHARACTERISTICS | CLOSE | COMMENT | COMMIT | COMMITTED | CONFLICT | CONSTRAINTS | CONTINUE | COPY | CSV
    | CYCLE | DATA | DAY | DEALLOCATE | DEFERRED | DELETE | DELIMITER | DISCARD | DOUBLE | DROP | ENCODING
    | ENCRYPTED | ESCAPE | EXECUTE | EXPLAIN | FILTER | FIRST | GENERATED | HEADER | HOUR | IDENTITY | IF
    | IMMEDIATE | INCLUDE | INCREMENT | INDEX | INSERT | INTERVAL | ISOLATION | KEY | LAST | LEVEL | LOCAL | LOCKED
    | LOGIN | MATERIALIZED | MAXVALUE | MINUTE | MINVALUE | MONTH | NAMES | NEXT | NO | NOTHING | NOWAIT | NULLS
    | ORDINALITY | OVER | OVERRIDING | PARTITION | PASSWORD | PRECISION | PREPARE | PROGRAM | QUOTE | READ | REFRESH | RELEASE | RENAME
    | REPEATABLE | REPLACE | RESET | RESTART | RESTRICT | ROLE | ROLLBACK | ROWS | SAVEPOINT | SECOND | SERIALIZABLE
    | SESSION | SET | SHARE | SHOW | SKIP_ | START | STDIN | STDOUT | SUBSCRIBE | SUPERUSER | SYSTEM | TIME
    | TIMESTAMP | TRANSACTION | TRUNCATE | TYPE | UNCOMMITTED | UNKNOWN | UNLISTEN | UNLOGGED | UP | UPDATE | VACUUM
    | VALUE | VARYING | VIEW | WITHOUT | WORK | WRITE | YEAR | ZONE
    | ACTION | INITIALLY | MATCH | SIMPLE | VALID | VALIDATE
    | CURRENT | FOLLOWING | GROUPING | GROUPS | MATCHED | MERGE | PRECEDING | RANGE | SETS | SOURCE | TARGET | UNBOUNDED | WITHIN
    | NOREPLICATION | PUBLICATION | REPLICA | REPLICATION | SNAPSHOT | TABLES
    | CURSOR | DECLARE | FORWARD | HOLD | SCROLL | OWNED | OWNER | SEQUENCE
    | AFTER | BEFORE | DOMAIN | ENUM
    | DATABASE | GRANT | NOLOGIN | PRIVILEGES | RESTRICTED | REVOKE | SCHEMA | SEQUENCES | STORED | VIRTUAL
    ;
