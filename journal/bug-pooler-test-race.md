# A test of the pooler failed now and then

**Found by** a full run of the tests.

## Symptom

`PostgresStoreTest.stopsNamingStatementsWhenAPoolerReplacesTheDirectConnection` found named statements in 19 of 500 repetitions.

## Cause

The test's pool was still opening its second direct connection when the test evicted the others. All 18 failures that were inspected used a direct connection.

## Fix

The test waits until the pool is full. Its assertions are unchanged.

## Test

It then passed 500 of 500 repetitions.

## Cost

None.
