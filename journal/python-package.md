# The Python package

## Problem

In a trial, Python drove Neap through the command line: 30 to 70 ms a call, temporary files for inputs, and no dtype or shape. A pybind11
binding of the client library worked, but `import binding, ssl` then failed in conda with `version OPENSSL_3.3.0 not found`.

## The import failure

The loader identifies a library by its name. The archive's `libcrypto.so.3` was loaded first, so conda's `_ssl` got it instead of its own.

| Option | Outcome |
|---|---|
| Link the dependencies statically | Not tried: Debian has no archive of spdlog, and each new dependency would need one |
| `RTLD_DEEPBIND` | It changes the lookup of symbols, and the fault is in the lookup of names |
| **Rename the bundled libraries by their hash**, as auditwheel does | One function serves the archive and the wheel |

libstdc++ is the exception. Its unique symbols are merged across a process, so two copies share some state but not all, and modules name it. The
wheel leaves it to the system. The archive keeps it in a directory that only Neap's executables search. The search path is `DT_RPATH`, with which
the loader also consults the path of conda's interpreter, and so finds conda's newer libstdc++ first.

Checked with conda-forge's Python 3.12, OpenSSL 3.6, netCDF4 1.7 and NumPy 2.5, in both import orders. `test_wheel.py` builds libraries with the
same names and other symbol versions instead.

## Binding and Ctrl-C

`ctypes` gives one wheel for all Python versions, and needs no Python headers. The difficulty is that a C++ call blocks for up to a minute.

| Option | Outcome |
|---|---|
| Run the call on a Python thread, and abandon it | The array is not copied, so the caller could change it while the abandoned put still reads it. An abandoned submission would start later. |
| Call back into Python while waiting | The signal handler can raise before the callback's `try`, and `ctypes` discards that exception |
| **Run the call on a C++ thread that can be stopped** | Python waits in intervals of 50 ms. Its `finally` stops and joins the thread. The client library gained `StopScope`. |

## Arrays

| Option | Outcome |
|---|---|
| Raw elements, with the dtype in the item's metadata | Inputs, outputs and files have no metadata, and a module could not check the type |
| **NPY** | One format for all four. `neap get` gives a file that NumPy loads. |

The risk of NPY is a module that reads the item as `Item<double>`, and takes the header for 16 elements. The SDK now fails such a read. A read of a
range that starts later is not detected.

## Measurements

`bench/python_client.py`, one host: three one-worker sites and the client on three cores, load average 21. Medians of one run of the script.

| | Package, cluster | Command line, cluster (1 to 3 runs) | Package, `start_local` |
|---|---|---|---|
| Smallest program | 32 ms | 87 ms | 8.7 ms |
| Put, get of 1 KiB | 2.2, 1.1 ms | 30, 30 ms | 0.5, 0.5 ms |
| Put, get of 1 MiB | 10, 4.2 ms | | 2.3, 1.6 ms |
| Put, get of 60 MiB | 369, 145 ms | 430, 150 ms | 104, 95 ms |
| Put, get of 256 MiB | 1,903, 546 ms | | 66, 276 ms |

Python copies no large array. The client library still copies one of up to 64 MiB once more than it would bytes, because the header and the
elements reach it as a stream.
