JOBS ?= $(shell nproc)

.PHONY: all tools package format clean

all: build/build.ninja
	cmake --build build -j $(JOBS) --target prefixsort

# The binary, the unit tests and the benchmark programs.
tools: build/build.ninja
	cmake --build build -j $(JOBS)

package: all
	cd build && cpack

format:
	git ls-files -co --exclude-standard '*.cpp' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build

build/build.ninja:
	cmake -S . -B build -G Ninja -DCMAKE_CXX_COMPILER=clang++-19
