"""Functions that write hostile files. A case names one as `module.function`, and it is given the data root."""
