// PostgreSQL's lexical rules. The actions, in LexerActions, scan the rest of their token.
lexer grammar SqlLexer;

options { caseInsensitive = true; superClass = LexerActions; }

tokens { OPEN_QUERY }

ABORT: 'abort'; ADD: 'add'; ADMINISTRATOR: 'administrator'; ALL: 'all'; ALTER: 'alter'; ALWAYS: 'always';
ANALYSE: 'analyse'; ANALYZE: 'analyze'; AND: 'and'; ANY: 'any'; ARRAY: 'array'; AS: 'as'; ASC: 'asc'; AT: 'at';
AUTHORIZATION: 'authorization'; BEGIN: 'begin'; BETWEEN: 'between'; BINARY: 'binary'; BOTH: 'both'; BY: 'by';
CACHE: 'cache'; CASCADE: 'cascade'; CASE: 'case'; CAST: 'cast'; CHAIN: 'chain'; CHAR: 'char'; CHARACTER: 'character';
CHARACTERISTICS: 'characteristics'; CHECK: 'check'; CLOSE: 'close'; COLLATE: 'collate'; COLUMN: 'column';
COMMENT: 'comment'; COMMIT: 'commit'; COMMITTED: 'committed'; CONCURRENTLY: 'concurrently'; CONFLICT: 'conflict';
CONSTRAINT: 'constraint'; CONSTRAINTS: 'constraints'; CONTINUE: 'continue'; COPY: 'copy'; CREATE: 'create';
CROSS: 'cross'; CSV: 'csv'; CURRENT_CATALOG: 'current_catalog'; CURRENT_DATE: 'current_date';
CURRENT_ROLE: 'current_role'; CURRENT_SCHEMA: 'current_schema'; CURRENT_TIMESTAMP: 'current_timestamp';
CURRENT_USER: 'current_user'; CURSOR: 'cursor'; CYCLE: 'cycle'; DATA: 'data'; DAY: 'day'; DEALLOCATE: 'deallocate'; DEFAULT: 'default';
DECLARE: 'declare'; DEFERRABLE: 'deferrable'; DEFERRED: 'deferred'; DELETE: 'delete'; DELIMITER: 'delimiter'; DESC: 'desc';
DISCARD: 'discard'; DISTINCT: 'distinct'; DO: 'do'; DOUBLE: 'double'; DROP: 'drop'; ELSE: 'else'; ENCODING: 'encoding';
ENCRYPTED: 'encrypted'; END: 'end'; ESCAPE: 'escape'; EXCEPT: 'except'; EXECUTE: 'execute'; EXISTS: 'exists';
EXPLAIN: 'explain'; EXTRACT: 'extract'; FALSE: 'false'; FETCH: 'fetch'; FILTER: 'filter'; FIRST: 'first'; FOR: 'for';
FOREIGN: 'foreign'; FORWARD: 'forward'; FROM: 'from'; FULL: 'full'; GENERATED: 'generated'; GROUP: 'group'; HAVING: 'having';
HEADER: 'header'; HOLD: 'hold'; HOUR: 'hour'; IDENTITY: 'identity'; IF: 'if'; ILIKE: 'ilike'; IMMEDIATE: 'immediate'; IN: 'in';
INCLUDE: 'include'; INCREMENT: 'increment'; INDEX: 'index'; INNER: 'inner'; INSERT: 'insert'; INTERSECT: 'intersect';
INTERVAL: 'interval'; INTO: 'into'; IS: 'is'; ISNULL: 'isnull'; ISOLATION: 'isolation'; JOIN: 'join'; KEY: 'key';
LAST: 'last'; LATERAL: 'lateral'; LEADING: 'leading'; LEFT: 'left'; LEVEL: 'level'; LIKE: 'like'; LIMIT: 'limit';
LOCAL: 'local'; LOCALTIME: 'localtime'; LOCALTIMESTAMP: 'localtimestamp'; LOCKED: 'locked'; LOGIN: 'login';
MATERIALIZED: 'materialized'; MAXVALUE: 'maxvalue'; MINUTE: 'minute'; MINVALUE: 'minvalue'; MONTH: 'month';
NAMES: 'names'; NATURAL: 'natural'; NEXT: 'next'; NO: 'no'; NOT: 'not'; NOTHING: 'nothing'; NOTNULL: 'notnull';
NOWAIT: 'nowait'; NULL: 'null'; NULLS: 'nulls'; OF: 'of'; OFFSET: 'offset'; ON: 'on'; ONLY: 'only';
OPERATOR: 'operator'; OR: 'or'; ORDER: 'order'; ORDINALITY: 'ordinality'; OUTER: 'outer'; OVER: 'over'; OVERLAPS: 'overlaps';
OVERRIDING: 'overriding'; PARTITION: 'partition'; PASSWORD: 'password'; POSITION: 'position'; PRECISION: 'precision'; PREPARE: 'prepare';
PRIMARY: 'primary'; PROGRAM: 'program'; QUOTE: 'quote'; READ: 'read'; REFERENCES: 'references'; REFRESH: 'refresh';
RELEASE: 'release'; RENAME: 'rename'; REPEATABLE: 'repeatable'; REPLACE: 'replace'; RESET: 'reset'; RESTART: 'restart';
RESTRICT: 'restrict'; RETURNING: 'returning'; RIGHT: 'right'; ROLE: 'role'; ROLLBACK: 'rollback'; ROW: 'row';
ROWS: 'rows'; SAVEPOINT: 'savepoint'; SCROLL: 'scroll'; SECOND: 'second'; SELECT: 'select'; SERIALIZABLE: 'serializable';
SESSION: 'session'; SESSION_USER: 'session_user'; SET: 'set'; SHARE: 'share'; SHOW: 'show'; SIMILAR: 'similar';
SKIP_: 'skip'; SOME: 'some'; START: 'start'; STDIN: 'stdin'; STDOUT: 'stdout'; SUBSCRIBE: 'subscribe';
SUBSTRING: 'substring'; SUPERUSER: 'superuser'; SYMMETRIC: 'symmetric'; SYSTEM: 'system'; TABLE: 'table';
NOREPLICATION: 'noreplication'; PUBLICATION: 'publication'; REPLICA: 'replica'; REPLICATION: 'replication';
SNAPSHOT: 'snapshot'; TABLES: 'tables';
TABLESAMPLE: 'tablesample'; THEN: 'then'; TIME: 'time'; TIMESTAMP: 'timestamp'; TO: 'to'; TRAILING: 'trailing';
TRANSACTION: 'transaction'; TRIM: 'trim'; TRUE: 'true'; TRUNCATE: 'truncate'; TYPE: 'type'; UNCOMMITTED: 'uncommitted';
UNION: 'union'; UNIQUE: 'unique'; UNKNOWN: 'unknown'; UNLISTEN: 'unlisten'; UNLOGGED: 'unlogged'; UP: 'up';
UPDATE: 'update'; USER: 'user'; USING: 'using'; VACUUM: 'vacuum'; VALUE: 'value'; VALUES: 'values';
VARIADIC: 'variadic'; VARYING: 'varying'; VERBOSE: 'verbose'; VIEW: 'view'; WHEN: 'when'; WHERE: 'where';
WINDOW: 'window'; WITH: 'with'; WITHOUT: 'without'; WORK: 'work'; WRITE: 'write'; YEAR: 'year'; ZONE: 'zone';
DATABASE: 'database'; GRANT: 'grant'; NOLOGIN: 'nologin'; PRIVILEGES: 'privileges'; RESTRICTED: 'restricted'; REVOKE: 'revoke';
SCHEMA: 'schema'; SEQUENCES: 'sequences'; STORED: 'stored'; VIRTUAL: 'virtual';
AFTER: 'after'; BEFORE: 'before'; DOMAIN: 'domain'; ENUM: 'enum';
OWNED: 'owned'; OWNER: 'owner'; SEQUENCE: 'sequence';
ACTION: 'action'; INITIALLY: 'initially'; MATCH: 'match'; SIMPLE: 'simple'; VALID: 'valid'; VALIDATE: 'validate';
CURRENT: 'current'; FOLLOWING: 'following'; GROUPING: 'grouping'; GROUPS: 'groups'; MATCHED: 'matched'; MERGE: 'merge';
PRECEDING: 'preceding'; RANGE: 'range'; SETS: 'sets'; SOURCE: 'source'; TARGET: 'target'; UNBOUNDED: 'unbounded'; WITHIN: 'within';

OPEN: '('; CLOSE_PARENTHESIS: ')'; OPEN_BRACKET: '['; CLOSE_BRACKET: ']';
COMMA: ','; DOT: '.'; SEMICOLON: ';'; COLON: ':'; DOUBLE_COLON: '::';

LINE_COMMENT: '--' {skipLineComment();};
BLOCK_COMMENT: '/*' {skipBlockComment();};
WHITESPACE: [ \t\r\n\f\u000B]+ -> skip;

// The action extends the token to the whole operator, and gives it one of the types below if it has one.
OPERATOR_SYMBOL: [-+*/<>=~!@#%^&|`?] {scanOperator();};
PLUS: '+'; MINUS: '-'; STAR: '*'; SLASH: '/'; PERCENT: '%'; CARET: '^'; EQUAL: '='; LESS: '<'; GREATER: '>';
NOT_EQUAL: '<>'; LESS_OR_EQUAL: '<='; GREATER_OR_EQUAL: '>=';

STRING: 'e'? '\'' {scanQuoted();};
DOLLAR_STRING: '$' (LETTER (LETTER | [0-9])*)? '$' {scanDollarString();};
PREFIXED_STRING: (('b' | 'x' | 'n' | 'u&') '\'' | 'u&"') {scanQuoted();};
INTEGER: DIGITS;
DECIMAL: (DIGITS '.' DIGITS? | '.' DIGITS) EXPONENT? | DIGITS EXPONENT;
NUMBER_WITH_SUFFIX: (DIGITS ('.' DIGITS?)? | '.' DIGITS) LETTER;
PARAMETER: '$' [0-9]+;
IDENTIFIER: LETTER (LETTER | [0-9$])*;
NON_ASCII_IDENTIFIER: (LETTER (LETTER | [0-9$])*)? NON_ASCII {scanIdentifier();};
QUOTED_IDENTIFIER: '"' {scanQuoted();};
UNEXPECTED: .;

fragment DIGITS: [0-9]+ ('_' [0-9]+)*;
fragment EXPONENT: 'e' [+-]? DIGITS;
fragment LETTER: [a-z_];
fragment NON_ASCII options { caseInsensitive = false; }: [\u0080-\u{10FFFF}];
