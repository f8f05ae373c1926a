databaseChangeLog:
  - changeSet:
      id: create-carriers
      author: dispatch
      changes:
        - createTable:
            tableName: carriers
            columns:
              - column: {name: id, type: int, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(40), constraints: {nullable: false, unique: true}}
              - column: {name: rate, type: varchar(10)}
        - insert:
            tableName: carriers
            columns:
              - column: {name: name, value: north}
              - column: {name: rate, value: "1.5"}
        - createSequence: {sequenceName: tender_numbers, startValue: 100, incrementBy: 50}
        - createTable:
            tableName: tenders
            columns:
              - column: {name: id, type: bigint, defaultValueSequenceNext: tender_numbers}
              - column: {name: carrier_id, type: int}
        - insert:
            tableName: tenders
            columns:
              - column: {name: carrier_id, valueNumeric: 1}
  - changeSet:
      id: add-keys
      author: dispatch
      preConditions:
        - tableExists: {tableName: tenders}
        - not:
            - primaryKeyExists: {tableName: tenders}
      changes:
        - addPrimaryKey: {tableName: tenders, columnNames: id}
        - addForeignKeyConstraint:
            {constraintName: tenders_carrier, baseTableName: tenders, baseColumnNames: carrier_id, referencedTableName: carriers, referencedColumnNames: id}
        - modifyDataType: {tableName: carriers, columnName: rate, newDataType: "numeric(5, 2)"}
  - changeSet:
      id: add-prices
      author: dispatch
      changes:
        - addColumn:
            tableName: tenders
            columns:
              - column: {name: price, type: numeric}
        - addNotNullConstraint: {tableName: tenders, columnName: price, defaultNullValue: 150}
        - createIndex: {indexName: tenders_price, tableName: tenders, columns: [column: {name: price}]}
        - createView: {viewName: tender_prices, selectQuery: "SELECT t.id, name, rate, price FROM tenders t JOIN carriers c ON c.id = carrier_id"}
