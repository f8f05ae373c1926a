-- One statement a line. Each must have the same outcome as in PostgreSQL, failures included.
SELECT string_to_table('abc', NULL)
SELECT octet_length('a'::char(3))
SELECT max('a'::char(3))
SELECT array_agg('a'::char(3))
SELECT quote_literal('a'::char(3))
SELECT quote_literal(true)
SELECT quote_nullable(false)
SELECT format('%I', 'xmltable')
SELECT quote_ident('json_array')
SELECT quote_ident('merge_action')
SELECT quote_ident('xmlpi')
SELECT to_ascii('a')
SELECT encode(repeat('a', 57)::bytea, 'base64')
SELECT 'a_' SIMILAR TO 'a[[:alpha:]_]'
SELECT 'a%' SIMILAR TO 'a[[:alpha:]%]'
SELECT 'a.' SIMILAR TO 'a[[:alpha:]_]'
SELECT 'ab' SIMILAR TO 'a\"b\"'
SELECT 'a' SIMILAR TO 'a\'
SELECT regexp_like(E'a\nb', 'a[^x]b', 'n')
SELECT 'a' ~ '(?c)a'
SELECT E'a\nb' ~ '(?m)a.b'
SELECT E'a\nb' ~ '(?n)^b'
SELECT 'a' ~ '***:a'
SELECT 'a' ~ '\u0061'
SELECT 'aa' ~ '\x61a'
SELECT E'\x1b' ~ '\e'
SELECT 'a' ~ '\pL'
SELECT 'a' ~ '\Qa\E'
SELECT 'a' ~ 'a\z'
SELECT E'\v' ~ '\s'
SELECT E'\u2003' ~ '\s'
SELECT E'\u2003' ~ '[[:space:]]'
SELECT E'\u00a0' ~ '\s'
SELECT 'é' ~ '[\W]'
SELECT 'é' ~ '[[:word:]]'
SELECT 'é' ~ '[[:print:]]'
SELECT 'é' ~ '[[:graph:]]'
SELECT '¿' ~ '[[:punct:]]'
SELECT '€' ~ '[[:punct:]]'
SELECT 'ि' ~ '\w'
SELECT 'b' ~ '[\b]'
SELECT 'a' ~ 'a{256}'
SELECT 'a' ~ '(?P<n>a)'
SELECT 'ſ' ~* 's'
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)')
SELECT regexp_match('XY1234Z', 'Y*?([0-9]{1,3})')
SELECT regexp_match('k=v;x', '(\w+)=(.*?)')
SELECT regexp_match('a', 'a', 'g')
SELECT regexp_like('a', 'a', 'g')
SELECT regexp_split_to_array('a', 'a', 'g')
SELECT to_char(timestamp '2024-03-05', '"dock \"west\" "DD')
SELECT to_char(timestamp '2024-03-05', '\"DD\"')
SELECT to_char(timestamp '2024-03-05', '"a\\b\c" \x DD')
SELECT to_char(timestamp '2024-03-05', 'FMMonth fmDD FmDD')
SELECT to_char(timestamp '2024-03-05', 'FM DD')
SELECT to_char(timestamp '2024-03-05', 'FM"x"DD')
SELECT to_char(timestamp '2024-03-05', 'DDSP')
SELECT to_char(timestamp '2024-03-05 01:02:03.04', 'FMMS FMUS FMFF3 FMHH24 FMMI FMSS FMYY FMTZH FMOF')
SELECT to_char(timestamp '0044-03-15 BC', 'YYYY IYYY YY BC')
SELECT to_char(0.1::float4, '9.999999999')
SELECT to_char(0.1::float8, '9.99999999999999999999')
SELECT to_char(1234567.891::float4, '9999999.99')
SELECT to_char(1e15::float8 + 0.5, '9999999999999999.99')
SELECT to_char(-0.01::float8, '9.9')
SELECT to_char(-0.4::float8, '9')
SELECT to_date('2024', 'YYYY-MM-DD')
SELECT to_date('2024-03-05 x', 'YYYY-MM-DD')
SELECT to_date('12024-03-05', 'YYYY-MM-DD')
SELECT to_date('2024-003-05', 'YYYY-MM-DD')
SELECT to_date('-2024-03-05', 'YYYY-MM-DD')
SELECT to_date('2024-00-00', 'YYYY-MM-DD')
SELECT to_date('2024 -3 5', 'YYYY MM DD')
SELECT to_date('2024--03-05', 'YYYY-MM-DD')
SELECT to_date('03 04', 'MM MM')
SELECT to_date('2024x03', 'YYYY"y"MM')
SELECT to_date('2024y03', 'YYYYzMM')
SELECT to_date('', 'YYYY')
SELECT to_date('202435', 'YYYYMMDD')
SELECT to_date('202403-05', 'YYYY-MM-DD')
SELECT to_date('20240305', 'YYYY-MM-DD')
SELECT to_date('2024"03', 'YYYY\"MM')
SELECT to_timestamp('2024 1 PM', 'YYYY HH24 PM')
SELECT to_timestamp('2024 PM', 'YYYY PM')
SELECT to_timestamp('2024 1.3 4', 'YYYY SS.MS US')
SELECT to_timestamp('2024 1.1234', 'YYYY SS.MS')
SELECT '2012-06-01 12:00 MSK'::timestamptz
SELECT timestamptz '2012-06-01 12:00Z' AT TIME ZONE 'MSK'
SELECT timestamp '2012-06-01 12:00' AT TIME ZONE 'MSK'
SELECT '1970-06-01 12:00 SGT'::timestamptz
SELECT '2024-06-01 12:00 MET'::timestamptz
SELECT '2024-06-01 12:00 MEZ'::timestamptz
SELECT '2024-06-01 12:00 SAST'::timestamptz
SELECT make_timestamptz(2024,6,1,0,0,0,'-03:30')
SELECT make_timestamptz(2024,6,1,0,0,0,'+0330')
SELECT make_timestamptz(2024,6,1,0,0,0,'CET')
SELECT make_timestamptz(2024,6,1,0,0,0,'3')
SELECT make_timestamptz(2012,6,1,0,0,0,'MSK')
SELECT date_trunc('day', timestamptz '2012-06-01 20:30Z', 'MSK')
SELECT interval '0:0:0.0000015'
SELECT timestamptz '2024-06-01'
SELECT '1/2/2024'::date
SELECT interval '1 day'::text
SELECT 0.1::float8 + 0.2
SELECT 'a'::bytea
SELECT 'a\nb'
SELECT NULL = NULL
SELECT current_schema()
SELECT quote_ident('a')
SELECT char 'abc'
SELECT character 'abc'
SELECT pg_catalog.char 'abc'
SELECT 'abc'::pg_catalog.char
SELECT '{1}'::int ARRAY[1]
SELECT 1_000.0_1e1_0
SELECT make_interval(days => 1, 2)
SELECT ('2024-01-01 06:00', 1) IN ((date '2024-01-01', 2), (timestamp '2024-01-01 06:00', 1))
SELECT '2024-01-01 06:00' BETWEEN date '2024-01-01' AND timestamp '2024-01-01 03:00'
SELECT '1.5' BETWEEN 1.0 AND 2
SELECT '0.1' BETWEEN 0.1::float4 AND 0.1::float8
SELECT 'a ' BETWEEN 'a'::char(2) AND 'a'::text
SELECT repeat('é', 40)::name
SELECT ('[5,6]'::jsonb)[1::int8]
SELECT ('[5,6]'::jsonb)[1.0]
SELECT '5'::json -> 0
SELECT '5'::json ->> 0
SELECT '[5,6]'::jsonb #> '{" 1"}'
SELECT '[5,6]'::jsonb #> '{+1}'
SELECT '{"a": {"b":1,  "a":2}}'::json -> 'a'
SELECT '{"a":1e2}'::json ->> 'a'
SELECT '{"a":"\u0041"}'::json -> 'a'
SELECT json_build_object('b', 1, 'a', 2, 'b', 3)
SELECT json_build_array(1, 'a', '{"b":1, "a":2}'::json)
SELECT to_json(ARRAY[1,2])
SELECT to_json(1e20::float8)
SELECT jsonb_build_object('"a"'::jsonb, 1)
SELECT jsonb_object_agg(k, v) FROM (VALUES ('a', 1), ('a', 2), ('a', 0)) x(k, v)
SELECT jsonb_set('{}', '{NULL}', '1', false)
SELECT jsonb_set('[1]', '{+0}', '2')
SELECT '{}'::jsonb #- '{NULL}'
SELECT d IN ('2024-01-01 06:00', ts), '2024-01-01 06:00' BETWEEN d AND ts FROM (VALUES (date '2024-01-01', timestamp '2024-01-01 05:00')) v (d, ts)
SELECT row_to_json(v), json_build_object('z', v), to_jsonb(v) FROM (VALUES (1, 'x', ARRAY[1, 2])) v (long_name, b, a)
SELECT json_agg(v ORDER BY b), json_agg(b ORDER BY b), json_object_agg(a, b ORDER BY b) FROM (VALUES (1, 'x'), (2, 'x')) v (b, a)
SELECT n, doc -> n, doc ->> n FROM generate_series(-7, 6) n, (SELECT '[1, "a\n" , {"x":[1 ,2]} ,true,null, -1.50e1 ]'::json AS doc) d
SELECT 'ᲀ' ~* 'ᲀ', 'B' ~* '^[a-c]$', 'B' ~* '[^a-c]', 'É' ~* '[[:lower:]]', ']' ~ '[]a]', regexp_match('a,b,c', '^(.*?),(.*)$')
SELECT set_config('TimeZone', 'Asia/Shanghai', true); SELECT extract(epoch FROM timestamptz '2024-06-01 12:00 CST'), extract(epoch FROM timestamp '2024-06-01' AT TIME ZONE 'CST')
SELECT set_config('TimeZone', 'America/Chicago', true); SELECT timestamptz '2020-01-01 CWT', timestamptz '2020-01-01 LMT', to_char(timestamptz '1944-06-01', 'TZ tz')
SELECT set_config('TimeZone', 'Pacific/Guam', true); SELECT timestamptz '2020-01-01 GST', to_char(timestamptz '2024-06-01', 'TZ tz')
SELECT extract(epoch FROM timestamptz '1990-07-01 MSK'), extract(epoch FROM timestamptz '2012-07-01 MSK'), extract(epoch FROM timestamptz '2020-07-01 MSK')
SELECT set_config('TimeZone', 'Asia/Dubai', true); SELECT to_char(timestamptz '2024-06-01', 'TZ')
SELECT unnest(ARRAY[k]), (ARRAY[k])[1], lag(k) OVER (ORDER BY k), CASE WHEN k > 'a' THEN k END, array_append(ARRAY[k], 'toolong') IS NULL FROM (VALUES ('a'::char(3)), ('b'::char(3))) v (k)
SELECT 'ab' ~ '(?:(a)|b)+', regexp_match('ab', '(a|b)+'), regexp_match('b', '((a)?b)?'), regexp_match('abab', '((a)b)*'), regexp_replace('abb', '((a)?b)+', 'x')
SELECT regexp_match('abc', '(a|ab)(c|bc)?')
SELECT regexp_match('abcd', '(a|ab)(c|bcd)(d*)')
SELECT regexp_match('abc', '(a|ab)(b?c)')
SELECT regexp_match('ab', '(?:(a)|b)+')
SELECT regexp_replace('abb', '((a)?b){2}', '[\2]')
SELECT regexp_match('xabab', 'x*?(ab|a)'), regexp_replace('abcd', 'a.*?(bcd|b)', 'X'), regexp_match('aaaab', 'b*(a+?a*)(a*)')
SELECT true::name, false::name, true::text
SELECT pg_typeof(-(2147483648)), pg_typeof(- -2147483648), pg_typeof(-((9223372036854775808))), pg_typeof(-(1e3)), -(1.50), -(-0.0000001)
SELECT -(2147483648) - 1
SELECT -(-2147483648), -(9223372036854775808) / 3
SELECT pg_typeof(nullif('a'::varchar, 'b')), pg_typeof(nullif('a'::varchar(3), 'b'::varchar))
SET TimeZone = 'America/Chicago'
PREPARE departure(int) AS SELECT extract(epoch FROM timestamptz '2024-01-01 00:00'), extract(hour FROM timestamptz '2024-01-01 00:00'), $1
SET TimeZone = 'Asia/Tokyo'
EXECUTE departure(1)
RESET TimeZone
CREATE TABLE labels (code text CHECK ((regexp_match(code, '^(?:(a)|b)+$'))[1] = 'a'))
INSERT INTO labels VALUES ('ba')
SELECT k, sum(x)::text, sum(x::float8)::text, avg(x)::text FROM (VALUES (1, '-0'::real), (1, NULL), (1, '-0'), (2, '-0'), (2, 0)) v (k, x) GROUP BY k
SELECT k, (sum(x) OVER (ORDER BY k))::text FROM (VALUES (1, '-0'::float8), (2, 0)) v (k, x)
SELECT jsonb_build_object(1e30::float8, 1, 1e-7::real, 2, 'NaN'::float8, 3)::text
