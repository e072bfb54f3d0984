JOBS ?= $(shell nproc)

.PHONY: all tools package format clean

all: build/build.ninja
	cmake --build build -j $(JOBS) --target prefixsort

# The binary, the unit tests and the benchmark programs.
tools: build/build.ninja
	cmake --build build -j $(JOBS)

package: all
	cmake --build build -j $(JOBS) --target packaged_prefixsort
	cd build && cpack

format:
	git ls-files -co --exclude-standard '*.cpp' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build

# --fresh drops what a failed attempt has cached, such as a wrong compiler.
build/build.ninja:
	@command -v cmake >/dev/null && command -v ninja >/dev/null || \
	  { echo "cmake or ninja is missing. On Debian, run scripts/setup." >&2; exit 1; }
	cmake --fresh -S . -B build -G Ninja
