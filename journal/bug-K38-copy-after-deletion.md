# K38: a copy was refused once its zone was deleted

Found by the checker. Cause, fix and tests: [api-6](bug-api-6-refused-copy.md).
