// Exercises node-postgres against the server at the URL in argv[2].
const assert = require('node:assert/strict');
const { Pool } = require('pg');

async function checkDriver(pool) {
  await pool.query(`CREATE TABLE node_values (
    id int PRIMARY KEY, name text, seen_at timestamptz, details jsonb, payload bytea, tags text[], amount numeric, is_open boolean)`);
  const row = {
    id: 1, name: "it's é", seen_at: new Date('2024-02-29T01:02:03.456Z'), details: { a: [1, null] },
    payload: Buffer.from([0, 255]), tags: ['a b', '"'], amount: '1.50', is_open: true,
  };
  const inserted = await pool.query('INSERT INTO node_values VALUES ($1, $2, $3, $4, $5, $6, $7, $8) RETURNING *', Object.values(row));
  assert.deepEqual(inserted.rows, [row]);

  const increment = { name: 'increment', text: 'UPDATE node_values SET amount = amount + $1 WHERE id = ANY ($2)', values: [1, [1, 2]] };
  const results = await Promise.all(Array.from({ length: 20 }, () => pool.query(increment)));
  assert.deepEqual(results.map((result) => result.rowCount), Array(20).fill(1));
  assert.deepEqual((await pool.query('SELECT amount FROM node_values LIMIT $1', [5])).rows, [{ amount: '21.50' }]);

  await assert.rejects(pool.query('INSERT INTO node_values (id) VALUES ($1)', [1]), { code: '23505', constraint: 'node_values_pkey' });
}

const pool = new Pool({ connectionString: process.argv[2] });
checkDriver(pool).finally(() => pool.end());
