"""Spark's driver, run by spark-submit. It sorts once for each order from a pipe, in the same JVMs."""

import importlib
import sys
from pathlib import Path

source, target, orders = sys.argv[1:]
# By name, because only spark-submit puts it on the path.
spark = importlib.import_module("pyspark.sql").SparkSession.builder.getOrCreate()
while True:
    print("idle", flush=True)
    if Path(orders).read_text() == "sort":
        keys = spark.read.text(f"{source}/n*/*", lineSep="\n")
        if spark.conf.get("spark.bench.presort") == "true":
            keys = keys.sortWithinPartitions("value")
        keys.sort("value").write.text(target, compression=spark.conf.get("spark.bench.output"))
    else:
        # Spark deletes shuffle files when the driver collects their handles.
        keys = None
        spark.sparkContext._jvm.System.gc()
