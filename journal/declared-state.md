# Declaring each table once
