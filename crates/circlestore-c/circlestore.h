/* A Circlestore device that speaks JSON. `JsonDevice` in circlestore-bindings defines the requests. */

#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct CirclestoreDevice CirclestoreDevice;

/* UTF-8, which may contain NULs. As an argument, it is only borrowed for the call. */
typedef struct {
  const char *bytes;
  size_t length;
} CirclestoreText;

typedef struct {
  void *context;
  /* Gets an answer under its request's number, or a notice under zero. Several threads may call it at once. */
  void (*hear)(void *context, uint32_t request, CirclestoreText json);
  /* Called once, on any thread, after the last call of `hear`. */
  void (*release)(void *context);
} CirclestoreListener;

/* Starts to open the device in a folder, and answers `request`. Free the result even if that fails. */
CirclestoreDevice *circlestore_open(uint32_t request, CirclestoreText folder, CirclestoreText opening,
                                    CirclestoreListener listener);

/* Queues a request. It never waits. */
void circlestore_send(const CirclestoreDevice *device, uint32_t request, CirclestoreText kind, CirclestoreText json);

/* Runs a short query on this thread. If `bytes` is null, send it as a command instead. */
CirclestoreText circlestore_try_query(const CirclestoreDevice *device, CirclestoreText sql, CirclestoreText parameters);

/* Frees a result of `circlestore_try_query`. */
void circlestore_free_text(CirclestoreText text);

/* A device that is still open closes once its requests have run. This does not wait for that. */
void circlestore_free(CirclestoreDevice *device);

/* Starts to delete the closed device in a folder, and answers `request`. */
void circlestore_erase(uint32_t request, CirclestoreText folder, CirclestoreListener listener);

#ifdef __cplusplus
}
#endif
