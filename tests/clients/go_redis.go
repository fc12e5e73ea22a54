// Command go_redis runs go-redis with its default options against the server at FARLEAF_PORT.
// Its argument names the steps, and it prints one line for each result.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

var background = context.Background()

func main() {
	client := redis.NewClient(&redis.Options{
		Addr:     "127.0.0.1:" + os.Getenv("FARLEAF_PORT"),
		Password: os.Getenv("FARLEAF_PASSWORD"),
	})
	steps := map[string]func(*redis.Client){"commands": runCommands, "pipeline": runPipeline}
	steps[os.Args[1]](client)
}

func runCommands(client *redis.Client) {
	fmt.Println(client.SetNX(background, "key", "first", 0).Result())
	fmt.Println(client.SetNX(background, "key", "second", 0).Result())
	fmt.Println(client.Get(background, "key").Result())
	fmt.Println(client.Do(background, "RANGE", "-", "+").Result())
	fmt.Println(client.Unlink(background, "key", "absent").Result())
	fmt.Println(client.SetNX(background, "key", "expiring", time.Minute).Result())
	fmt.Println(client.Exists(background, "key").Result())
}

// runPipeline overwrites the first key of its arguments, and then inserts the second.
func runPipeline(client *redis.Client) {
	pipeline := client.Pipeline()
	overwrite := pipeline.Set(background, os.Args[2], "value", 0)
	insert := pipeline.SetNX(background, os.Args[3], "value", 0)
	_, _ = pipeline.Exec(background)
	fmt.Println(overwrite.Err())
	fmt.Println(insert.Result())
}
